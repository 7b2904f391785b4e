# The watcher asks

## The problem

`lab watch` had to decide every file alone, and both mistakes were bugs: a copy that it deposited doubled or revived a run, and a new run that it left was never
searched. It knew a run by five rules: its name, its bytes, its neighbours of one name unless their precursors differed, a fingerprint of its peaks, and an excuse
for reference spectra. They took 1,594 lines. Of its 29 bugs, 17 were caused or left by a fix, and six were open. No sixth rule could end that, since a copy whose
peaks were computed anew ([F500](bugs/F500-reprocessed-copy-taken-for-a-new-run.md)) and a second injection of a targeted method
([F501](bugs/F501-runs-with-the-same-precursors-stay-tied.md)) look alike.

## The rule

There is a third outcome: the file is held, and `lab approve` answers. A wrong doubt then costs a question, so no sign has to be weighed against another.

> A file passes unasked only if it can be none of the lab's deposits, past or present.

It may be a deposit if any chain of shared *marks* leads to it. And it may be any deposit that is gone, whatever its marks, unless it was measured later.
Marks never clear a file, so no withdrawn run depends on one being found. `watch/rule/mod.rs` has all of it.

## Which marks?

The first plan had only the run's names and its content. That would have doubled a converted copy under a new name, which the fingerprints had caught.
What outlasts even new peaks is the result of the search: the same peptides, in the same order. So rows of consecutive distinct peptides are hashed, and the 32 smallest
hashes are marks. So is the whole set, for a sorted copy.

It was measured on the 31 runs of the test federation. Their 465 pairs include replicates with up to 63% of their peptides in common. A second search was imitated by dropping
a share of the matches at random, ten times for each of the 29 runs with at least 25 peptides.

| Peptides in a row | Hashes kept | Pairs of different runs that are held | Copies held with 2% dropped | 5% | 10% | 20% | 30% |
|---|---|---|---|---|---|---|---|
| 1 | 32 | 18 | 100% | 100% | 100% | 100% | 100% |
| 2 or 3 | 32 | 0 | 100% | 100% | 100% | 100% | 100% |
| **6** | **32** | **0** | **100%** | **100%** | **100%** | **98%** | **85%** |
| 12 | 8 | 0 | 99% | 94% | 82% | 37% | 11% |
| 12 | 32 | 0 | 100% | 97% | 93% | 62% | 21% |
| 12 | 128 | 0 | 100% | 97% | 94% | 74% | 31% |
| 24 | 32 | 0 | 91% | 79% | 50% | 10% | 2% |

The first guess was 12, so that two libraries with the same 11 standards would pass. It misses too many copies, and libraries are rare. Rows of 2 or 3 look perfect here, but these
runs are short slices, and a lab compares each run with thousands. No whole replicates were at hand. Simple samples, such as albumin or a targeted list, may repeat a row of 6, and are then held.

A copy of a *live* run can still be deposited twice if it has a name that the run never had, peaks that were computed anew and a much different search result. A run that was not deposited from this folder is [known by its spectra](copies-by-their-spectra.md) and its name alone.

## What can a lab prove after a withdrawal?

| Proof | What passes unasked | Can a withdrawn run pass? |
|---|---|---|
| None: hold everything for good | Nothing | No |
| No shared mark | All 31 runs | Yes: 15% of the copies in the table's last column, and any run that was deposited by hand |
| No peptide in common with the withdrawn run | 79% of the pairs, but no replicate, and hardly a whole run of the same species | Hardly. But it keeps a hash of each peptide, which can be guessed, after the lab has promised to erase them |
| A later date of the file | Everything | Yes: every copy has one |
| A later `startTimeStamp` | 7 of our 8 mzML files have one | Yes, if a converter writes its own time |
| **A later `startTimeStamp` that only ProteoWizard and ThermoRawFileParser have handled, and no shared mark** | **6 of the 8 have one** | **Only if the instrument's clock was over a day fast, or a program changed the time and did not list itself, and the marks fail too** |

Both converters copy the time from the vendor's file; their sources were read for Thermo, SCIEX, Waters and Shimadzu. Two conversions of one run in our data differ by four hours,
so the zone is ignored, and a day is added. The day counts from when the watcher noticed the loss, which it looks for every ten minutes.
MGF, mzXML and libraries state no such time, so such a lab approves them for good, with one `lab approve --all` for a batch.

## Uploads without an answer

Such an upload may have been saved, withdrawn and then forgotten in a restore ([F593](bugs/F593-watch-revives-a-run-whose-receipt-was-lost.md)). Holding it after every restart of the watcher
would ask after each Ctrl-C, and would miss a restore during a long outage. So the lab's list names the directory's era. While that is the same, nothing was forgotten, and the upload is sent
again. Otherwise it counts as gone. The list is read before each upload, so a lab that is down leaves no such upload at all.

## What an approval covers

The digest of the deposit, the time of the last loss, and whether the question named a repeat or a replacement. With the digest alone, a yes from Monday would cover a copy of what was withdrawn on Tuesday,
and `--all` would deposit two copies of one run. Questions and answers are two files beside the state, each with one kind of writer, because network shares may have no locks.

## Earlier states

Every tie of versions 1 to 4 becomes a link. Their fingerprints were dropped at first, which doubled copies that 0.2.0 had left ([F820](bugs/F820-watch-doubles-a-copy-after-the-upgrade.md)).
So the fingerprint is a mark again. It can only raise a question, and the rules that let it clear a file stay deleted.

## Trials

A folder had 200 runs, and 20 copies as MGF under other names, each with two matches fewer. The watcher and the lab were each killed eight times meanwhile. The lab ended with each run once,
and exactly the 20 copies were held. The state had 775 KB.

A folder and a mesh of release 0.2.0, with two live runs, a withdrawn one and a library, were upgraded. Nothing was doubled or revived, and only a converted copy and a new run were held.

Tried by somebody who did not write it: F820, [F821](bugs/F821-approval-outlasts-a-second-restore.md) and [F822](bugs/F822-watch-overlooks-a-forgotten-deposit.md) were found.
With a share that is mounted late, nothing was sent unasked and a refusal stood. But the watcher has noted the lab's old withdrawals as new by then, so an unused approval lapses and the day begins again.
Taking the share's earlier time would mend that, but would also let an old copy of the state renew an approval, so it stays, and the guide says so.
The watcher was killed at 14 moments of an approved replacement. Each time, the lab ended with the new reading alone. Where the receipt was lost, the watcher said that the deposit "was withdrawn", so it now names a replacement too.
`an_approval_covers_neither_other_bytes_nor_a_later_withdrawal` once failed, and its output was not kept. Reading found no race in it. It then passed 80 times of 80, eight at once on four busy cores, so the cause is still unknown.

With the fingerprints back, the watcher is not smaller than it began. Up to each file's test module, and without files of tests, it had 1,594 lines in 0.2.0 and has 1,602, of which `lab approve` has 124.
Without comments and blank lines, those are 1,258 and 1,280.
