# Reading files

## The problem

A reader fails in two ways that nobody notices: it ends early, or it spells one peptide two ways, so that a top 10 of
distinct peptides holds it twice. It must also be quick: a deposit has 10 µs a spectrum from file to searchable. And it
runs in the lab, on bytes from the network, in one of 2,000 processes on a test machine.

We knew of the first danger from trials before the project: `mzdata` gave 22 of 48 spectra of a truncated file with no
error, and `mzcore`'s ontologies cost 205 MB in each process. No crate reads MSP or sptxt. We did not repeat those trials.

## What we chose

Five small parsers of our own, on quick-xml, flate2 and fast-float2. Each yields a `Record`, sound or faulty, and the
[API's](../docs/reference/api.md#reading) rules for queries and libraries are applied in one place, `record.rs`. A
reader ends only at a clean end of file or right after a problem. Unimod is a 116 KB table in the binary, indexed on
first use.

Peak memory was 3.8 MB for a 5.1 GB MGF of 5.4 million entries, and 3.8 MB for a 5.2 GB mzML.

## Wrong guesses

- **"A peak count that disagrees means a damaged entry."** The first version (`cd91f32`) refused those, and got three of the
  33 real files wrong. MS2PIP announces more peaks than it writes in all five of its entries (46 and 38, 56 and 23). The two
  `nist_cho_hcd_head` files end after 213 of an announced 402 peaks, and must count as whole. Since `c42395b` a wrong count is a
  warning. A list counts as cut off only when it is empty, or the file ends inside a line.
  This is a hole in the rule that a truncated file gets an error: those two files *are* truncated, and no reader can both
  accept them and refuse a file cut at another line break. We warn about both.
  A review narrowed the hole to MSP: the mzSpecLib twin ends in a blank line, which a cut between two peak lines never leaves,
  and SpectraST does not miscount.
- **"A last line that parses is whole."** A cut turns the intensity `168869` into `1688`, and the count still agrees. We catch
  it when the entry's other peaks have annotations and this one has none. Without annotations or gzip it cannot be seen.
- **"One possible charge state is the charge."** Comparing with pyteomics showed one such spectrum. Unknown is the safer reading,
  since it can lose no hit (`e77c71f`).
- **"A name in Unimod's table is safe to use."** Its description "dimethylation" belongs to the heavy label
  `Dimethyl:2H(6)13C(2)`. Our aliases now come before its synonyms.

## What the API's rules leave open

- **`MW`** is the m/z in Prosit's and MetaMorpheus's files, the ion's mass in NIST's, and the neutral mass in MS2PIP's.
  Any fixed reading is wrong for two of the three, so the peptide's own mass decides.
- **Position 0 in `Mods=`** is both the first residue and the N-terminus. Unimod's sites decide. The price is that a rare
  side-chain acetylation of a first serine is read as N-terminal there. Explicit ProForma is left alone unless the site is impossible.
- **Pyro-glutamate** is N-terminal in Unimod, so it reads `[Gln->pyro-Glu]-Q`, although many tools hang it on the Q.
- **Rough masses.** Almost every integer is the mass of something in Unimod. Below three decimals we try only 36 usual
  modifications, and leave the rest as masses: a wrong name is worse than none.
- **Gzip bombs.** Bounded lines and peak lists already bound memory, so the ratio only bounds wasted time. It is 500, since
  a test file of one entry repeated is legitimate and compresses far better than real data. Two gigabytes of blank lines were refused in 1.6 s.

## Speed

µs per MGF spectrum, from memory to checked entry on one core, by `cargo run --release --example read_speed` (kept at 76c8faa). Three alternating
runs, on a machine that was busy with other work, which the spread shows.

| File | Line by line, fast-float2 (`38939f2`) | In bulk, eight digits at a time (`0c93fcd`) |
|---|---|---|
| Generated, 50 peaks of 4 and 1 decimals | 3.9, 5.8, 4.5 | 2.5, 2.5, 2.5 |
| Generated, 50 peaks of 17 digits | 5.4, 8.0, 5.5 | 4.8, 4.7, 4.7 |
| `hek293_hcd` library, 125 peaks | 8.9, 11.8, 8.1 | 4.6, 4.3, 4.4 |
| `hct116`, 198 peaks | 12.3, 17.1, 14.6 | 8.3, 6.4, 6.4 |

The bulk path takes peak lines straight from the buffer, without first looking for their ends. It leaves any unusual line to the
general path, so it adds no dialect of its own. Numbers of over 15 digits still go to fast-float2, and gain little.
MSP (3.0 µs for 23 peaks), mzSpecLib (20 µs for 212) and mzML (140 MB/s) have not been tuned.

## How it was checked

- All 33 real files give their counts. With pyteomics 5.0.2, 4,289 MGF and mzML spectra were compared value for value. Two things differed:
  the charge above, and numpress m/z, by about 5e-8 in the spectra that we looked at, which pyteomics narrows to 32 bits.
- Tests cut a sample of every format at every byte, plain and gzipped.
- A seeded mutation test and a target in `fuzz/` share their invariants: no panic, every entry accounted for under its own index,
  and every accepted entry unchanged by being written and read again, which holds peptides to being canonical.
  libFuzzer ran 3.7 million inputs in 24 core-minutes, and found nothing.
- The engines' tables in the tests are written by hand. Only Comet's real files have been run, so the others are the least proven part.

## A peptide against its precursor

Version 0.1 took `AK` at m/z 1234.567. Worse, it ignored Comet's `modifications` column, the only place where that table
gives the fixed modifications, so a search returned `RGNVCGDAK` with a score of 1, 57 Da off. An entry is now faulty beyond 4 Da.
Of our 17 real libraries, that refuses three entries in two files, and rightly: two lack their Carbamidomethyl, and one
has lost its first methionine. It refuses none in the 19 files of the real federation.

| Where `--fixed-modification` is applied | |
|---|---|
| At the lab, as a parameter | The same bytes could then mean two deposits, and restoring one would need the parameter to be recorded. |
| **In the client, which sends rewritten MGF** | A deposit is still its bytes. Entries that are left out become placeholders, so that indexes stay. |

A deposit of 0.1 may hold entries that are now faulty, and a recorded number never changes its content. So when a lab is sent
known bytes and finds fewer entries than were recorded, it reads them again without the check.

## What search engines really write

A review fed 1,050 real files to version 0.1. It refused pepXML, mzIdentML, mzXML and blib, and `watch` passed over a run beside
`results.sage.tsv` without a word.

**Libraries.** blib is read with SQLite itself (`rusqlite`, compiled in, so the build still needs only a C compiler). The three XML
formats are read on quick-xml, through the same bounded stream as mzML, which is what catches a cut. We know of no well-kept
crate that streams them, and did not measure any.

| Where blib is read | |
|---|---|
| In the client, which sends MGF | No SQLite in the lab's path, but HTTP and Python could not deposit a blib. |
| **In the reader, so at the lab too** | One way for every client. The lab opens a curator's database, so views, triggers, virtual tables and computed columns are refused or switched off. It needs room for a temporary copy. |

**Q-values.** Comet's table, its PIN and most pepXML have none, and the only way in was `--prefiltered`, which takes every first
rank. On Comet's real search of `yeast_hcd`:

| | Targets taken | Decoys that score as well |
|---|---|---|
| `--prefiltered` | 86 | 13, so about 15% are wrong |
| Decoys / targets, at 0.01 | 48 | 0, which claims a rate of 0 from 48 spectra |
| **(Decoys + 1) / targets**, at 0.01 | 0; the error gives the lowest q-value, 0.0208 | |
| The same, at 0.03 | 48 | 0 |

We add the one, as Percolator and Sage do. It costs a small search its default cut, and a large one almost nothing. The e-value
goes before XCorr, because XCorr grows with length and charge. Here that loses good matches, since Comet writes 999 when it has too
few candidates for an e-value. The table, the PIN and the pepXML give the same entries, value for value.

**Traps**, from reading files of MSFragger, PeptideProphet, X!Tandem, MS-GF+, Mascot, OMSSA and Sage, and the code of blib's writers:

- A PIN has a row for each rank, and Comet gives the rank only at the end of `SpecId`. Read without it, the ranks tie.
- Percolator's results name the run only inside `PSMId`. Without it, another run's scan 17 could land on this one's.
- For spectra without scan numbers, `start_scan` is a place in the file. A neighbour in a file sorted by mass is within 3.1 m/z, so
  pairing by place now needs the same precursor.
- blib adds the N-terminus's mass to the first residue's. Acetyl with Oxidation has exactly the atoms of Carboxymethyl.
- Wrong guess: that only one way of counting would fit a misspelt `1/1,M,CAM` on `ACK`. Carbamidomethyl is also common on the
  N-terminus, so side chains are tried first.

**Old deposits.** Reading more must not change what a recorded deposit holds. An entry that 0.1 refused and that is now read
keeps its old fault, and the second reading described above applies it.

**How it was checked.** ProteoWizard 3.0.18344 converted the yeast run to mzXML (32 bits, and 64 with zlib) and Comet's pepXML to
mzIdentML. On a running mesh the mzXML files and the mzIdentML each gave the same deposit as mzML with pepXML, byte for byte. A longer
run of the seeded mutations (300,000 each of mzXML, pepXML and mzIdentML, and 15,000 of blib) found nothing. The fuzz target has
seeds of the new formats, but libFuzzer has not been run on them.

**Not proven.** No blib that Skyline wrote has been read: ours were made with SQLite from the published schema. The other engines'
files were read by eye, and their tests are written by hand.

## A match on another run's spectrum

A row took the first spectrum that had its scan number. In a merged MGF every run has a scan 17, so a peptide was deposited on
another run's spectrum without a word, although the right title came later in the file. Two runs of one name in a pepXML were mixed too.

No spectrum can be chosen before all are seen. So since 4b9210f a run is read twice, and the first pass keeps each row's best fit: the
title first, then the run named in the title, the scan number, and the place in the file. A row with two equal fits gets no spectrum.
The price is the second pass, and a reader that can seek. Runs are told apart by their folders as well as their names.

**Our own PIN.** `ScanNr` was a row counter, and with two files every `SpecId` appeared twice. `SpecId` now names the run, the place, the
scan and the title, because Percolator's results keep no other column. `FileName` is written only for several files, so that the usual
file has no column that an older Percolator does not know. A PIN has no q-values, so the reader works them out from the margin as
`identify` does, with the same two constants. The tests rescore the PIN of one file and of two with mokapot 0.10. Percolator has not been run.

## Copies and runs that outlived a withdrawal

**`watch` brought a withdrawn run back.** A lab refuses the digest of a withdrawn deposit, but a better table or another
`--max-q` gives the same run other bytes. We weighed three cures, and built only the last.

- Compare file names with the lab's list. A withdrawal erases the name, on purpose.
- Record the run's digest with the deposit. That would cover `deposit` too, and survive the loss of the folder. But it changes
  the directory's records and the lab's files, and it leaves one more trace of a withdrawn run with the directory.
- Let `watch` write down, before it sends, which deposit it makes of which run. It knows a run by the digest of its name
  and by that of its file. A new run under an old name is then left too, which is the safe mistake, and `watch` says so.

**A crash left a whole blib under `TMPDIR`.** A lab now copies it to the folder that it empties at each start. A command has no
such folder, so it lets SQLite open an empty file, removes the name, and only then fills it. The MGF that `deposit` makes of a run
had the same fault, and now has no name either.
