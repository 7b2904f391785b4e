# The hashes exist before they are needed

## The problem

0.5.0 made a deposit's [spectrum hashes](spectrum-hashes.md) only when a withdrawal or a command wanted them. That is the worst moment for each thing that they need.

| They need | At that moment | Bugs |
|---|---|---|
| Disk | A curator withdraws because the disk is full | [CO11](bugs/CO11-withdrawal-on-a-full-disk-forgets-its-scans.md), [TC4](bugs/TC4-start-on-a-full-disk-forgets-hashes.md) |
| Memory, 70 bytes a spectrum | Or because the memory is | [LI2](bugs/LI2-withdrawal-kills-a-small-node-for-good.md) |
| Time | A start or a command waits | [LI11](bugs/LI11-restart-after-a-large-withdrawal-is-slow.md), [JN47](bugs/JN47-first-deposit-builds-its-hashes.md) |

And a node that lacked them took that for "there are none" ([LI1](bugs/LI1-large-withdrawn-deposit-comes-back.md), [CO7](bugs/CO7-other-node-misses-the-shown-scans.md), [TO3](bugs/TO3-node-without-a-retired-file-takes-its-scans.md), [TO5](bugs/TO5-move-forgets-withdrawn-scans.md)).

## The rule

**A node has a deposit's file or its hashes, and never erases the one without the other.** That alone keeps the scans. Writing the hashes early only makes the erasure quick, and so may fail, be lost or be skipped.

| Option | Why not |
|---|---|
| Write and sync a file of hashes with every deposit | A third sync and a block of 4 KB for each small file, whose hashes take a millisecond to make. Earlier and generated deposits would need the rule above all the same |
| Only keep the file until its hashes are saved | On a full disk, 8 million spectra would need 230 MB before they free any, and would stay for 10 s after a restart |
| Export them from the tables at the withdrawal | That needs the same room |
| Store a withdrawn deposit as a table | A new format, with a migration and a level, to save one copy |
| **The rule, and an unsynced file for deposits of 1,000 spectra or more** | |

The first four were not built. Their figures are computed, or come from the bugs.

The stored format is that of 0.5.0, now read and written as a stream. The three new kinds of hash lie in its list of exact ones. They never equal a hash of another kind, and whoever seeks one knows its kind.
So 0.5.0 reads these files, and only sending them in pieces needed a level.

## Rounded copies

The testers proposed a small, fixed count of coarse matches. We counted on the 32 real runs of the federation's data, with 25,113 spectra and 496 pairs of runs, some of which are injections of one sample.

| Steps of the heights | Hashes that two runs share | Different scans of one run that share one | Outlasts heights of 4 digits | Of 3 | Of 2 |
|---|---|---|---|---|---|
| 64, the coarse hash | 2, both in one pair of 6,164 spectra | 10 | 99% | 90% | 34% |
| 256 | 0 | 0 | 96% | 64% | 3% |
| **512, the fine hash** | 0 | 0 | 93% | 42% | 2% |

All three outlasted m/z with two decimals. The heights were scaled to 10,000, 1,000 and 100, and rounded, in every fourth spectrum.

Replicates share one coarse hash in 3,000, so runs of 60,000 spectra would share 20, and no fixed count is safe. Seven heights are free, so steps that are eight times finer should make that 8^7 times rarer.
For a run of 50,000 spectra in a lab of 1,000 replicates, that gives about 0.008 chance matches, where 256 steps give one. **That is extrapolated:** the data are too few to show it.

We then sent the 32 runs to a real lab with `only_new=true`, and withdrew each before the next. None got a question. Those files have no retention times, so **the hash of times has not met real replicates.**
It counts only for removed deposits, since a targeted method may repeat its scan numbers, times and precursors.

## What it costs

We timed both builds by turns, three times each, without link-time optimisation. They had four cores of a busy machine, whose disk others shared. The lab had one node, and took these in order.
A small file has 10 spectra. A large one has 300,000 of 45 peaks, in 255 MB.

| Seconds | 0.5.0 | Now |
|---|---|---|
| 300 small files by plain HTTP, one after another | 3.5, 3.3, 4.4 | 3.4, 4.3, 4.3 |
| 300 more by one `deposit` | 2.5, 2.7, 3.3 | 2.9, 2.7, 2.4 |
| A large file by plain HTTP | 2.2, 1.9, 2.7 | **2.6, 3.3, 3.1** |
| Another by `deposit`, for which 0.5.0 first hashes the one before | 3.8, 3.6, 4.3 | 2.6, 3.1, 2.9 |
| Withdrawing that | 1.1, 1.0, 1.0 | 0.1, 0.1, 0.1 |

Small files show no difference beyond the noise, and neither build reached 150 a second there. A large plain upload takes about 0.7 s longer, since it is now hashed.
The node's peak of memory rose from 291 to 305 MB. The tables take 31 bytes a spectrum in place of 21, and a deposit's own file 29 in place of 19. A live deposit now has that file too.

Each further node of a lab reads a new deposit once more, in the background, to hash it. We did not time that, nor a lab of 50 million spectra.

## Wrong guesses

- **We meant to let the withdrawn hashes seek an adoption's files,** as before. A stored hash of a name or a time then passes for an exact one. Only hashes that were just made from entries are sought now, and an assertion holds that.
- **We meant to ask every replacement about earlier readings' scans that its target lacks.** The promise check's own curators do that in most third readings, and so would real ones. It is left as [HA2](bugs/HA2-later-version-revives-what-a-replacement-took-out.md).
