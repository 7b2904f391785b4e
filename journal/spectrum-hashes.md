# A lab knows a run by its scans

## The problem

"Is this a copy?" had seven answers: the bytes, the sources, the digest of the run's own file, a sample of 128 spectra, rows of peptides, names and start times. Each stood in for the question whether a scan is already here, and
each fix moved the gap ([U91](bugs/U91-runs-of-a-merged-file-count-as-one.md), [U96](bugs/U96-corrected-reading-comes-back.md), [U97](bugs/U97-stricter-table-doubles-a-run.md), [U115](bugs/U115-stretch-of-a-large-run-is-doubled.md)).
A withdrawn library came back once it was compressed. Rows of peptides cannot work for unidentified spectra.

## The rule

Every scan of an upload is looked up, by a hash of its peaks. [The guide](../docs/guide/copies.md) has the questions that follow, and `lab/machine/verdict/copies.rs` decides them.

Only the exact hash is kept for every entry. The two inexact ones count only as a share, so a sample of them is enough: the 48 smallest, or one in 32. Choosing by value spreads the sample over the run, and lets the lab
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

## Wrong guesses

- **The hashes first lay in `log/`,** for its backups. Three probes, and any operator who looks, take a `log/` that is not empty for a failed erasure.
- **The exact hash first had only the peaks.** Hand-made files use one list of four peaks for every peptide, and then all were one scan. We added the peptide for spectra of under six peaks, and a corrected peptide then revived such a scan.
  They now have two hashes, with the peptide and with the precursor, and either is enough.
- **We meant to drop the hashes of the whole run,** which the command sends. Without them, another search of a withdrawn run passes if it identifies other scans. They stay, and never justify a replacement.
- **We meant to leave live deposits to the lab alone.** But peaks that were picked anew look like another injection, and only the watcher sees that two such files lay in its folder under one name. It keeps those links, which only raise a question.
- **Asking about every file after an old withdrawal** would have stopped the scripts of any lab that had ever withdrawn a library. A library's digest names its file, so `deposit` asks only about runs.

## What was given up

The watcher no longer holds every file after a withdrawal, and no longer compares the order of peptides. So a renamed copy whose m/z and heights were both computed anew passes. The hash of the m/z alone catches the copies with new heights.
Two libraries that share one reference spectrum now get a question.
