# The deposit log

## The problem

The log is the only thing at a lab that cannot be recomputed. It must keep every deposited peak, leave
a deposit whole or absent at any crash, and let a lab notice that its disk has gone back in time. It
also sets two limits: a test mesh of a billion spectra must fit on disks, and a deposit should go from
file to searchable at 100,000 spectra a second on one core, which is 10 us each.

All times below are from one core of a 32-core virtual machine whose other cores were busy (load 15
to 70). Differences under 20% in a single run mean nothing.

## Shape: a file for each deposit, and no numbers

The plan was one append-only file with deposit numbers in it. Three things spoke against that before it
was built. Uploads run side by side for minutes, and would interleave or queue. A lost deposit comes back
in any order, into the middle. And a number on the lab's disk is a second opinion beside the directory's,
which an old disk would bring back with it.

So each deposit is one immutable file, named by the digest of the bytes that were sent: write, sync,
rename, sync the folder. The log holds no numbers at all. A node reads them from the directory at every
boot, and then everything else is a comparison of two sets:

| Recorded | In the log | It is |
|---|---|---|
| yes | yes | searchable, once the index has it |
| yes | no, or corrupt | lost: refill it, or tell the operator |
| no | yes | unsettled: record it |

An old disk, an empty one, a crash between two steps and a timed-out record need no code of their own.
The price: a node that restarts while the directory is away answers nothing, and a lab that deposits
every minute has half a million files after a year, whose records it reads at each boot. That size has
not been tried.

The segment is built in the same pass as the log's file, *before* the record. Gateways can learn of a
number as soon as the lab does, and a lab that began to index only then would be missing meanwhile.

An upload is spooled and hashed before it is parsed. Parsing the stream would save a write, but a slow
client would hold a thread, and the digest would come too late: it is what says that a file with faulty
entries was once taken with `skip_invalid`, and is to be taken again.

## Compression

Bytes a spectrum, from `examples/deposit_cost.rs` at 3b13781, which still has the zstd variants. 76c8faa has its last form. They
were measured on the same entries, and never wired into a log.

| Spectra (peaks each) | zstd 1, MGF text | zstd 1, doubles | zstd 9, doubles | zstd 1, byte planes | Columns |
|---|---|---|---|---|---|
| Generated, prepared (46) | 263 | 297 | 260 | 420 | **152** |
| Generated, raw (151) | 1,227 | 1,827 | 1,271 | 1,601 | **775** |
| `hek293_hcd` library (125) | 1,111 | 1,896 | 1,129 | 1,684 | **740** |
| `nist_cho_hcd` (133) | 980 | 1,200 | 1,030 | 1,434 | **603** |
| `casanovo_seq` (54) | 840 | 451 | 422 | 408 | **329** |
| `proteometools_seq` (248) | 2,559 | 2,898 | **2,076** | 2,238 | 2,276 |
| us for a generated raw spectrum | 8.2 | 6.7 | 60 | 3.7 | about 4, later 2 |

A double parsed from `175.119` has 52 bits of mantissa that look random and 18 bits of content. A general
compressor cannot see that. A *column* names the rule that gives each value back exactly (an integer over
a power of ten, a square, a 32-bit float, or failing those the double itself), checks it to the last bit,
and writes the integers, as steps if they ascend, in a Golomb-like code. Peptides and USIs go through zstd.

Byte planes, the usual trick for floats, came last on prepared spectra, whose values recur whole
and no longer do once they are split. Columns lose on
one real file, by 10% against zstd 9, at 9 bytes a peak: no short rule fits its numbers.

## Speed

From the bytes of an MGF file with raw peaks to durable and searchable, `bench lab --spectra 50000
--deposit-rate` first gave 56,000 spectra a second. The profile put
parsing first, and the log's encoder second at about 4 us.

| Change | Effect |
|---|---|
| The MGF reader takes peak lines in bulk ([file-formats.md](file-formats.md)) | parsing from 9 to 5 us |
| The bit writer stores a word every time, and rounding adds 2^52, so that neither branches (0dfa096) | the whole from 13.1, 12.3, 14.0 to 13.9, 11.1, 11.0 us, alternately |
| Preparation filters without a branch (c7c18b0) | its samples fell by 27%; within the noise of the whole |

At df1b179 three runs gave **103,500, 85,300 and 100,700** spectra a second: at the target, with no
slack. Of 11 us, 5 are parsing, 3 preparing and indexing, and the rest the log, the hash and the sync.
With prepared peaks only it is 4.5 to 5.5 us. That benchmark leaves out HTTP and the spool. Through both,
at c7c18b0, a file of 1.9 GB and 770,000 real spectra took 13.9 s
(55,000 a second), and the node's memory peaked at 243 MB, of which 165 MB stayed as mapped files.

## How it is known to be durable

The log makes its four kinds of write through a trait, which only the crate's own tests can replace. Their
disk fails at any chosen step, and at a power cut drops whatever was not synced: the bytes always, and the
names or not. Every step of a deposit is tried as a crash, and as a full disk or failed sync followed by a
retry. With either kind of sync turned into nothing, the same check fails
(`an_acknowledgement_before_fsync_is_caught`). By hand, a real node under
`strace -e inject=fsync:error=EIO` refused a deposit with 503, left no draft, and stayed healthy.

Two traps were found by listing the steps, and have tests. A process killed between the rename and the
folder's sync leaves a file that the next boot *sees* but a power cut would take, so a found file is
verified and its folder synced before anything is recorded or acknowledged on its strength. And cleaning up
after a failed sync by removing the file could remove an earlier, acknowledged copy of the same deposit, so
nothing in the log is ever removed.

Every single flipped bit and every cut of a small file is caught. Mangled blocks with valid checksums, as a
peer could send, are fuzzed by property tests, which have found nothing.

An independent audit found one bug here. Between reading the records and comparing them with its disk,
an emptied node listed every deposit and none as to be restored. That lasted under a second, but a script
that restored what the first list named left the lab damaged for good. Our tests had missed it because they
*waited* for the right list. The list is now refused until each absent deposit is fetched or known lost,
and the tests judge the first one that they get.

## Recovery times

A lab of 2 million prepared spectra (291 MB of log), from the start of the process, three runs each, at df1b179:

| | Seconds |
|---|---|
| Restart, until healthy | 0.11, 0.11, 0.11 |
| Index deleted, until rebuilt | 6.5, 4.6, 5.2 |
| Disk emptied, until it says `damaged` | 0.01, 0.02, 0.02 |

A rebuild uses one core, so 50 million spectra would take about two minutes.

## The log of who searched

A line for each batch would be 400 lines a second at every lab, and any sensible bound would hold minutes.
So a batch only adds to a row in memory, one for each researcher and day, and the rows are saved once a
minute without a sync. It answers who, on which days and how much, and not at which second.
