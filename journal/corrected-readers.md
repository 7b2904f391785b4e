# Letting readers be corrected

## The problem

A deposit's rules were one bit, and a restore compared only counts. So each fix of a reader needed a switch in a second rulebook, and there were 23.
Later fixes changed the corrected book after builds had recorded it ([F607](bugs/F607-deposits-of-earlier-builds-are-not-restored.md)). A converted run was known by the MGF that the command made,
so the command read every run twice to look for the old bytes, and still missed some ([F312](bugs/F312-unrecorded-old-upload-is-duplicated.md)).
Seven open bugs of tables could not be fixed without a third book. Saving a peptide's own m/z changes the bytes of every identified run.

## The design

Each deposit has a `Provenance`: the readers' revision, a digest of the entries, the digest of the converted bytes, and the deposit that it replaces.
It is in the log's file, the directory's record and the ledger, and two copies are one deposit only if they agree in it.

| Question | Chosen | Not chosen |
|---|---|---|
| How do old records decode? | A spare bit in the old count says that a provenance follows. No log, snapshot or volume is converted | New variants of four commands, and second types for snapshots and volumes |
| What is a converted run known by? | The digest of its sources is the deposit's digest. The directory's one number for a digest, and withdrawal by digest, then hold across revisions with no new rule | Sources as a field beside the bytes' digest. Two readings on two nodes would both get numbers, which is F312 again |
| Other sources that give the same bytes? | The record has the bytes' digest too, so a table that was only saved again neither doubles nor revives its run, as in 0.2.0 | Sources alone |
| Which flags are sources? | Those that choose data: the q-value and the fixed modifications, as typed | The file's name, or flags that say how to read. A later release may require one of those for the same run |
| Which digest does a replacement get? | The hash of its predecessor's. The same files find it by following that chain | Having the client compress the file. A plain restore would then not find it |
| In which order? | The new deposit first, naming the old one, and then the withdrawal. An interruption leaves both until the files are sent again | The withdrawal first. A file that then fails has cost its deposit |

Only the chosen designs were built. The rulebooks are in 08a89b51.

## What can be proved of deposits without a digest

1. **While the log is there,** the node works the digest out once and gives it to the directory. Records cannot be amended, but their sealed names can, so it travels in the name.
   The price is that the directory keeps those names in memory, also for sealed volumes, up to its limit of a million for a lab. A lab that loses its private key loses these digests.
2. **If the disk was lost first,** only the revision and the count are left. The reader then says whether that revision would have read the file alike (`read_alike_since`).
   For 0.2.0, each correction of a library's reader marks the entries that it touches. `formats/tests/formats/revision.rs` holds the marks against what 0.2.0 read.
   For older releases, every entry must be taken, and be unmodified or have its canonical spelling in an MGF. An equal count then leaves no room for another choice of entries.
3. **A run that 0.2.0 converted** has other bytes today. If its deposit is held, the lab looks for the peaks of a sample of its entries in the upload ([at first its first 64](bugs/F840-renamed-old-run-is-doubled.md)). That is up to four blocks for each old deposit, once for each start.
   Reading whole logs would take minutes at a large lab. A sample proves that a run is the same, but not that it is another, so an equal name raises the question too.
4. **A withdrawn or lost deposit** leaves a digest of bytes that we can no longer make, and a count. Nothing can be proved, so the curator is asked about every unknown run, until that deposit is replaced.

We looked for a way to spare labs the last question, and found only guesses. A file's time changes when it is copied. Counts change by any amount when decoys or foreign rows are left out.
Making the old bytes again with the instrument's precursors proves a run the same, but never another, and would keep the old writer alive.

## Results

`checks/probes/upgrades/rewritten_deposit_is_not_restored.py` has 0.2.0 deposit 16 real libraries, a real run and four made-up files, and compares the restored entries to the byte.

No number changed its entries, and nothing was doubled or revived, whether the disk was lost before the upgrade or after it. Of the 20 deposits that were not withdrawn, all 18 libraries
were restored from their files. The two identified runs now have other precursors, so they were refused, and `--replace` mended the lab.

In `checks/probes/upgrades/replacement_is_interrupted.py`, two curators replaced the same 60 runs of 0.2.0 at once, while a lab's three nodes were killed 11 times. The lab ended with 120 numbers and 60 live deposits.

Tried by somebody who did not write it: folders of 0.2.0 with labs of one and two nodes, `--replace` before and after the directory went back to a backup that 0.2.0 wrote, old and empty lab disks,
wrong numbers, retired and withdrawn deposits, and the client of 0.2.0. No number changed its entries, and nothing was revived. That found [F840](bugs/F840-renamed-old-run-is-doubled.md),
[F841](bugs/F841-withdrawal-overlooks-a-replacement.md) and [F842](bugs/F842-question-offers-another-runs-number.md).

## What it costs

A record takes 120 bytes of memory, where it took 72. We had not thought of that, and `checks/probes/directory/directory_outgrows_any_machine.py` failed. It allows 121 bytes for a record at the leader's peak.

| Build | Resident | At the peak | A replica that is filled |
|---|---|---|---|
| With the provenance | 126 | 209 | 92 |
| With the recent volumes kept encoded too | 25 | 144 | 78 |

Each is one run on a busy machine. **The probe still fails.** The peak was 432 MB at a million records and 435 MB at one and a half, so it looks like the log's bounded share and not like growth.
Boxing the provenance would probably pass, but only because the probe's records have no digests. Real records would cost more, so we did not.

## Wrong guesses, and what is left

- We meant to delete `any_mass`, but the tests of syntax have made-up precursors. It is now behind a Cargo feature that only those tests turn on.
- A first `Reading::of` named the second revision, while the simulation's peers answered with the third. Every schedule failed, which showed that the comparison of provenances is in force.
- A client of 0.2.0 sends no sources. What it converts for an upgraded lab counts as a plain file, and a later client can double that run.
- A replacement that a crash interrupts is finished only when its files are sent again.
