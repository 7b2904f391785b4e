# A lab knows a run by its scans

This is the design of 0.5.0. [Since then](hashes-before-need.md) the hashes are written ahead of need, and there are three more kinds.

## The problem

"Is this a copy?" had seven answers: the bytes, the sources, the digest of the run's own file, a sample of 128 spectra, rows of peptides, names and start times. Each stood in for the question whether a scan is already here, and
each fix moved the gap ([U91](bugs/U91-runs-of-a-merged-file-count-as-one.md), [U96](bugs/U96-corrected-reading-comes-back.md), [U97](bugs/U97-stricter-table-doubles-a-run.md), [U115](bugs/U115-stretch-of-a-large-run-is-doubled.md)).
A withdrawn library came back once it was compressed. Rows of peptides cannot work for unidentified spectra.

## The rule

Every scan of an upload is looked up, by a hash of its peaks. [The guide](../docs/guide/copies.md) has the questions that follow, and `lab/machine/verdict/copies.rs` decides them.

The exact and the coarse hash are kept for every entry. That of the m/z alone counts only as a share, so a sample is enough: the 48 smallest, or one in 32. Choosing by value spreads the sample over the run, and lets the lab
tell how many hashes of a small upload could have matched at all.

## Where the hashes lie

A machine of a full-size run has no memory and under 15 bytes of disk to spare for each spectrum, and a lab of 50 million must take 150 small files a second. Only the last option was built, and the figures of the others are computed.

| Option | Why not |
|---|---|
| Two hashes for each entry in memory, scanned by every deposit | 16 bytes a spectrum, and 0.19 s for each deposit at 50 million |
| A table in SQLite | About 17 bytes a row, and random inserts |
| Hashes in each deposit's file | A new format, and a look-up opens every file |
| A Bloom filter | It names no deposit, and an upload of 100,000 scans needs an error rate that costs as much as a table |
| **Sorted tables of 10 bytes a row, built on demand** | |

A caller names the deposits that it wants compared, and the index adds those that it lacks. So no deposit, restore or crash has to tell it anything, and a lab that only takes plain uploads never builds it.
Plain uploads are looked up only among the withdrawn deposits, which have tables of their own.

## What a withdrawal leaves

The hashes cannot be made again, so they are written before the withdrawal is confirmed, twice, and peers fetch them. The directory would outlast more, but hashes of spectra should not leave the lab. They have no key, since a lost key would revive runs.
A failure to write them does not stop the erasure: the disk may be full, and a deposit without hashes only costs questions.

## What it costs

We timed a debug build against the release build of 0.4.0, once each, on three cores of a busy machine. So differences of a third mean little. The figures for 0.4.0 are in brackets.

| | Lab of 10,000 spectra | Lab of 2 million |
|---|---|---|
| The first `deposit`, which builds the tables | 0.31 s | 5.8 s, or 16 s of CPU |
| A later `deposit` of 50 spectra | 0.037 s | 0.029 s (0.044) |
| A later `deposit` of 20,000 | | 0.52 s (0.30) |
| Plain uploads of 50 spectra a second, with no withdrawal | 150 (204) | 261 (240) |
| The same after a withdrawal | 185 (204) | 128 (192) |
| Bytes on disk for each spectrum | 26, in deposits of 50 | 11.0 |

At this rate the first command in a lab of 50 million would wait about 100 s. [An optimised build](quick-deposits.md#the-first-command-in-a-large-lab) took 35.

## One request for each upload

The handler used to ask the lab's machine several questions, read the disk between them, and then submit. The races lay between those steps, and the simulation saw none of them, since it sent a finished submission.
Now the handler sends `Request::Upload`, and the machine tells it what to read (`lab/machine/requests/upload.rs`). The simulation sends the same request, gives each file a set of scans, and checks that none is live twice unasked.
`scripts/plant-bugs` has bugs in the verdict for it to catch. The schedules of replacement chains still send finished submissions.

Its first run found a race: an upload examined a file without a number, another discarded that file and staged its own reading under the same digest, and the first then recorded a description of the file that was gone.
An upload now starts over if the file has left the log since it was recognised.

We expected less code, and got more: about 330 lines for the hashes with their tables and copies, and 500 for the request, whose stages were lines of one function and are now states.

## Wrong guesses

- **The hashes first lay in `log/`,** for its backups. Three probes, and any operator who looks, take a `log/` that is not empty for a failed erasure.
- **The exact hash first had only the peaks.** Hand-made files use one list of four peaks for every peptide, and then all were one scan. We added the peptide for spectra of under six peaks, and a corrected peptide then revived such a scan.
  They now have two hashes, with the peptide and with the precursor, and either is enough.
- **A withdrawn deposit first kept only the sample too.** A real run of 6,714 spectra then came back with its m/z at three decimals: 19 of 20 parts of 10 scans, 12 of 20 of 60, and 2 of 20 of 120 ([W200](bugs/W200-withdrawn-scans-come-back.md)).
  It now keeps every coarse hash, which about doubles its hashes. A live deposit kept the sample for a while, to save disk, and missed the same parts ([W260](bugs/W260-rounded-part-of-a-live-deposit-is-doubled.md)). One rule now serves both.
- **We meant to drop the hashes of the whole run,** which the command sends. Without them, another search of a withdrawn run passes if it identifies other scans. They stay, and never justify a replacement.
- **We meant to leave live deposits to the lab alone.** But peaks that were picked anew look like another injection, and only the watcher sees that two such files lay in its folder under one name. It keeps those links, which only raise a question.
- **Asking about every file after an old withdrawal** would have stopped the scripts of any lab that had ever withdrawn a library. A library's digest names its file, so `deposit` asks only about runs.

## What was given up

The watcher no longer holds every file after a withdrawal, and no longer compares the order of peptides. So a renamed copy whose m/z and heights were both computed anew passes. The hash of the m/z alone catches the copies with new heights.
Two libraries that share one reference spectrum now get a question.
