# Quick deposits

## The problem

A deposit of 300,000 spectra took 2.8 s in 0.4.0, and `deposit` slowed from 58 to 20 small files a second in a lab of 15,000. The goals were 1.2 s, and a steady 150 a second for 20,000 files.
Once a lab compared each file with its own scans, the large one took 3.2 to 4.6 s, unless the lab was empty.

## A large file

One thread parsed the file to hash its scans, and then again to save it. These are the seconds of a Xeon's core for each part of an MGF of 234 MB, after the changes.

| Part | CPU | Where it runs |
|---|---|---|
| Receiving | 0.23 | First, since the file's digest decides what it is |
| Parsing | 1.7 | On four threads, in pieces of 1 MiB |
| Hashing the scans | 0.93 | On one, beside that |
| Encoding the log | About 0.8 | On one, beside that |
| Preparing the peaks | 0.53 | On one, beside that |
| Sorting, comparing, syncing and recording | About 0.45 | Afterwards, and partly on several |

With one thread for each stage, the floor is the first, the slowest and the last of these, or 1.6 s on that machine. It took 1.6 to 1.8 s there, and 4.1 to 5.7 s before.

- **The file is parsed once.** While a large one is hashed, it is also written as the draft that it will most likely become. A refusal drops that.
- **An MGF is parsed in pieces** (`lab/curators/pieces.rs`). A piece counts only if the reader has no word to say about it. Otherwise one reader starts from the beginning, and skips what has been saved. So warnings keep their lines, and a file that has some gains less.
- **The segment is built on a thread of its own.**
- **The strongest peaks come from a heap.** That takes 0.38 s, where eight passes took 0.83.
- **The new deposit's hashes enter the tables at once.** The next command had to read that deposit again: it took 1.4 to 1.6 s, and now takes 0.02.

These seconds are from 32 cores of an AMD EPYC, by turns, without link-time optimisation. The host took CPU in the later runs of both.

| Lab | 5ca3d3eb | Now |
|---|---|---|
| Empty, so nothing is compared | 2.5, 1.5, 2.1 | 1.1, 1.3, 1.8 |
| With 1,000 spectra | 3.2, 3.9, 4.6 | 1.2, 1.2, 1.6 |
| The same on the `global` network | 3.8, 5.1, 4.9 | 2.7, 1.8, 2.1 |

The first row has only the gain of the pieces and the builder's thread, which we did not time apart. **The goal is met only on a local network and a quiet host.** The peak of memory rose by about 15 MB.
Other formats, compressed files and whole runs are still parsed on one thread. Hashing inside the pieces would save at most 0.15 s, since the log's encoding comes next.

## Small files

In a lab of 15,000 deposits a file took 17 ms, all in a row, and half of the lab's CPU went to looking each record up twice for the comparison.

- **The machine lists its records without a look-up,** and the tables check only those that the last call did not have. Both are still linear, with under a tenth of the CPU.
- **The command sends its next file when one has its number,** and does not wait for its publication and receipt. It asks by `GET /v1/uploads/NAME/number`.

We did not simply send several at once. Their numbers would lose the files' order, and the directory commits only one of the uploads that were compared with the same ledger.
So the floor is what precedes a number: a comparison, two syncs and one commit of the directory. Our best rate was 207 a second, on ten idle cores, or 5 ms for those.

These are files a second for each fifth of a command, with 10 spectra in a file.

| | Files | Each fifth |
|---|---|---|
| Five idle cores of a Xeon | 20,000 | 182, 187, 171, 162, **125** |
| The same after a withdrawal | 20,000 | 154, 176, 175, 166, 157 |
| The EPYC, in the three runs above | 1,500 | **101 to 110, 58 to 102, 64 to 78** |
| 5ca3d3eb there | 1,500 | 120 to 132, 68 to 76, 39 to 80 |

**So a steady 150 is not reached everywhere, and a small lab on that EPYC shows no gain.** Its first run was slower than before, with twice the lab's CPU for a file, and we have not traced that.
To tell the two changes apart, both commands sent 200 files by turns to each lab, which had 15,000 deposits. These are seconds on five cores of the Xeon, whose disk other work shared.

| | Earlier command | New command |
|---|---|---|
| Earlier lab | 3.6, 3.7, 3.8 | 3.4, 3.8, 3.7 |
| New lab | 5.5, 4.0, 3.5 | 1.7, 2.4, and one run that was cut off |

**So the cheaper list alone showed no gain there,** although the lab's CPU for a file had fallen from 17 to 8 ms in another pair of runs. The new lab also had the unidentified spectra's changes, and we have not found where its time goes.

What still grows with the lab is the list of the index's deposits, which is made anew after each change, and the merging of its layers.

## The first command in a large lab

It builds the tables of hashes. For 50 million prepared spectra that took 35 s on four of the EPYC's cores, in one run, and 972 MB of disk. We had extrapolated 100 s.
That is longer than the default of `--retry-for`, so such a curator may have to repeat the command once.
