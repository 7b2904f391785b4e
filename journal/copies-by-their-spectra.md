# Copies are known by their spectra

## The problem

Two ways to double a deposit unasked were left, and both were documented as limits. The lab missed a renamed run of 0.2.0 if today's readers left out all its sampled entries
([F840](bugs/F840-renamed-old-run-is-doubled.md)). And the watcher missed a renamed copy of a run that it had not deposited itself ([F930](bugs/F930-watch-doubles-a-run-deposited-by-hand.md)).
They have one cause. Only the client has the whole run, only the lab has all the deposits, and neither compared the one with the other.

## The rule

> A file may repeat a deposit if a sample of that deposit is found among all the spectra of the file's run.

The client puts two hashes of each spectrum before the upload, 16 bytes in all. One is of every peak to the last bit, and a single match raises the question. The other is the watcher's coarse hash, which outlasts a conversion.
An eighth of the sample must match that one, as between two fingerprints. It has 64 bits here: with 32, a run of 100,000 spectra would match about 90 sampled entries of 30,000 deposits by chance.

The sample is on the side where it does no harm. Each entry of a deposit is a spectrum of its run, so any sample is found, whatever the table, the flags or the readers choose now.

`lab watch` has every deposit compared. `deposit` has only those without sources compared, as before: a curator who deposits a second search by hand has asked for it, and scripts for 0.2.0 may do so.

## Options

None of the others was built. The figures are computed.

| Option | Why not |
|---|---|
| A larger sample, or whole logs | Minutes at a large lab, and still blind if no old entry passes today |
| The left-out spectra as placeholders in the MGF | The bytes change, and with them the digest by which an unchanged conversion finds its old deposit |
| The client fetches the samples | 2 KB for each deposit, so 60 MB for each command at a lab of 30,000. Hashes of a lab's spectra would leave it |
| A request of its own for the hashes | The upload may go to another node than the hashes did |
| `deposit` writes into the watcher's state | It does not know the folder, and may run on another machine |
| Samples in the directory's records | Old deposits have none, and a withdrawal must erase them |

## What it costs

The client reads a run once more. For the first watched file after a start, the lab reads up to four blocks of each deposit, and it keeps 2 KB for each.
For each watched file it parses the upload once more, and makes a table of the samples. While a deposit that the watcher did not make is lost, new files are held, since nothing shows that they are not that one.

## A trial

A lab had 100 generated deposits, and 10 of the test federation's 19 real libraries were deposited by hand. All 19 then came into a watched folder, unzipped and renamed.
The 10 copies were held, each with its right number, and the other 9 were saved unasked. That took about 3 s in all with a debug build. A lab of thousands of deposits was not timed.

## What no comparison can tell

A copy whose peaks were computed anew looks like another injection ([F500](bugs/F500-reprocessed-copy-taken-for-a-new-run.md)). If its run was deposited by hand under another name, it passes.
The order of its peptides would often show it, as it does for the watcher's own files, but the lab samples no rows of entries.
And a run that is a small part of a merged library may miss that library's sample.
