# The kernel's loops, one by one: a second miss

## The problem

[The last attempt](records.md) left the kernel at 0.83 to 0.88 of 0.2.0's time with AVX2, and 0.87 with AVX-512. The goals were 0.7 and 0.55. It had spent its time on a new format,
and each loop had come out at twice its sketch. So we kept the format, read the disassembly of every hot loop, and tried to bring it down. We also wanted a weak threshold to be cheap,
since 32 labs of 6 million give each other thresholds of only 0.10 to 0.14.

**We reached 0.77 on a Zen 3, 0.76 on a Zen 5 with AVX2, and 0.81 with AVX-512. Both goals are missed again.** In the same runs, the kernel that we began with took 0.88, 0.81 and 0.86.
The format and its 186 bytes are unchanged. [The kernel's page](../docs/evaluation/one-lab.md) has the final figures, which are for another lab than the one that we tuned on.

Three kernels took turns in one process: 0.2.0's, the one that we began with, and the new one, whose every hit was compared with 0.2.0's. The program is `race/` in 5e062208. It needs
`crates/index` of 6bc15142 copied to `race/mid`, under the name `mid`. A *point* is a hundredth of 0.2.0's time. *Full* is every fifth range of 2 m/z of a lab of 20 million, with the
thresholds of 16 labs. *Weak* is the same of 6 million, with a threshold of 0.12. Both machines were virtual and shared. A step's points come from `perf`, and are good to about half a point.
A whole ratio is good to about two. Instructions are callgrind's, with AVX2. Its wrong branches are those of a simple predictor.

## What the hardware does

Three small programs in `race/` gave these. They changed the design more than the disassembly did.

| | Zen 3 | Zen 5 |
|---|---|---|
| Of 64 lines that are asked for in a row, those that never arrive | **55 to 59%** | 0 to 1% |
| ... four at a time, with about 8 ns for each (4 on the Zen 5) | 3% | 0% |
| ... with `prefetcht1`, at a slow pace | 1% | 100% |
| A page's look-up, in ns: alone, among 8, among 32 and among 256 | 50, 22, 17, 16 | 54, 22, 13, 12 |
| Adding to a random number of 16 bits, and to one of 32, in ns | **0.87, 0.59** | 0.37, 0.37 |
| `vpermd`, and a simple vector instruction | 0.37, 0.18 | 0.16, 0.16 |
| Gathering 16 words, and loading and storing them one by one | 8.5, 6.7 | 6.4, 5.6 |

The last attempt had concluded that dropped prefetches do not matter. They do. Timing single loads inside the kernel showed that 5 of a query's 72 dense rows and 3 of its dense columns came from
main memory, even on the Zen 5. On the Zen 3, loads of lines that had been asked for took about 16 points. The cause was the rule that all of a step's lines must be asked for two turns before it.
A heavy query has many hundreds, and got them in one burst.

The kernel's time fits this roughly: a wrong branch costs 70 instructions, and a page 110. The 80 pages cost 7 points on the Zen 3, and 11 on the Zen 5.

## What each change gained

| Change | Instructions, full | Points |
|---|---|---|
| **A steady lead in place of bursts** (ededbee9). A step begins with its first lines asked for, and asks for the rest as it works | Not counted | Zen 5: 0.97 of the start's time became 0.92 |
| **An even pace,** of a line in 60 instructions, and asking again for rows and dense columns (82bdf36d) | About the same | Zen 3: walk 13.1 to 10.1, rows 4.5 to 2.6, dense columns 7.5 to 5.2, for 0.9 |
| 7 or 8 queries under way and not 12, with a lead of 80 to 96 lines and not 160 | | Zen 3: 0.76 to 0.74 |
| **The walk reads whole vectors from where a run starts,** and then one tail. It needs 184 visits and not 207, and only tails have masks | 10,550 to 7,900; its plan 5,670 to 4,500 | Zen 5: walk 9.7 to 9.1, plan 6.3 to 5.6 |
| **Chains** link a group's pairs, so an exact score need not look for them. In the weak case, peaks that compete are sorted for 6% of scores and not 31% | 8,350 to 6,170, for 1,140 more in linking. Weak: 20,400 to 15,600 | Zen 5: 3.2 gained, 1.9 paid. Weak: 7.2 and 1.1 |
| A set of seen peptides, bounds in whole numbers, and a contest that knows its runner-up | 6,450 to 5,750. Weak: 17,400 to 14,300, and 45 fewer wrong branches | Not timed apart from the chains |
| The query is unpacked in vectors | 1,910 to 1,230 | Zen 3: 2.6 to 1.6 |
| **Terms are added as whole words** (dd673a65), whose high halves are the sums | +1,000, with the rows' second asking | Zen 3: 9.1 to 7.8. Zen 5: nothing |
| Dense rows in one 64-byte vector with AVX-512 | | Nothing by itself, since the rows were late. With the even pace, 3.5 became 1.7 |
| **In all** | **62,900 to 57,400.** Weak: 69,100 to 59,300 | |

The totals count about 1,000 to 2,000 for moving the queue's lines, which `perf` puts at far less.

## Weak thresholds

| Threshold, for 6 million | None | 0.10 | 0.12 | 0.14 | 0.17 | 0.20 | 0.25 | 0.7 |
|---|---|---|---|---|---|---|---|---|
| Zen 3, µs | 14.1 | 13.0 | 11.5 | 12.2 | 10.0 | 9.3 | 6.1 | 3.8 |
| ... as a share of the start's time | 0.86 | 0.89 | 0.83 | 0.82 | 0.87 | 0.87 | 0.89 | 0.86 |
| Zen 5 with AVX-512, µs | 8.3 | 7.8 | 7.1 | 6.9 | 6.5 | 5.6 | 4.3 | 3.0 |
| ... as a share of the start's time | 0.83 | 0.87 | 0.87 | 0.88 | 0.90 | 0.90 | 0.94 | 0.97 |

**A weak threshold is a little cheaper, but not cheap.** We had meant to take groups best bound first, and to put off exact scores and labels. Counting showed that little is there to win.

| A query at 6 million | At 0.12 | With none |
|---|---|---|
| Groups whose lanes are bounded | 35.6 | 44.9 |
| ... of which the final scores, known beforehand, would spare | 8.4 | 13.4 |
| Labels read | 10.4 | 14.0 |
| Exact scores | 12.1 | 16.4 |
| Hits that are offered to the ranking | 8.4 | 12.2 |
| Hits that are returned | 7.1 | 9.6 |

Six other rules for the first round, among them a cut at 72 to 86% of the k-th best group's bound (d6b27d54), changed the count of instructions and wrong branches by -1.7 to +2.5%.
A second round costs as much as the groups that it spares. The cost of a weak threshold is that of the hits which it lets through, and only a better threshold removes it.

## What failed

- **A loop for each list** (87ccfb53) took 2,400 fewer instructions than the old flat walk, and 40 more wrong branches. It was no quicker, as it had not been last time.
- **As many turns for every group's dense columns** (0af159cd) spared up to 35 wrong branches in the weak case, for 3,200 instructions. We did not time it.
- **Scanning keys in place of chains** (d7563121) took 1,900 more instructions, and the same time.
- **Asking for a true match's first 40 columns unseen** (ec1e9de5), asking again for the first columns (726804e3), and touching pages earlier changed nothing that we could measure.
- **Touching the far end of every record** (831a9f05) cost what it saved. Labels, tails and the directory kept their touches, whose own gain we could not measure either.
- **Queueing columns before dense columns** (6ee419a7), which is the order of reading, lost four points.
- **A cap of 24 lines on the burst before a step** gained nothing, and a frame of one query took 0.83 with it and 0.71 without.
- **The steady lead first made a narrow scope with no threshold slower,** at 1.12, since the step that reads all labels asked for no lines. Every long loop must ask.
- **Other limits for singles and envelopes.** Singles for one lane in eight save 1.8%, at 191.8 bytes. Four other settings lost, or saved less.

## Wrong guesses

- **"Each loop can be brought to its sketch."** Our new sketch came to 38,500 instructions. A visit's own work is 27, and asking for memory twice, two checks and spills add 15.
  Many loops turn only 3 to 20 times, so their prologues count too. Unchecked reads would save about 900, which is not worth more unsafe code.
- **"AVX-512 has much more to give."** A quarter of the time is loads, additions and stores for one pair at a time, and on an EPYC a gather is slower than those. Page look-ups are another seventh.
- **"Unaligned stores are what makes the walk slow."** One of 64 bytes costs 0.6 ns, against 0.45.
- **"Most chosen pairs are chance matches."** 199 of 276 belong to the 7 groups of peptides that score over 0.45, and nearly nine in ten of those groups would pass even the final score.

## What is left

These are estimates on paper, and ours have been far too good. Each needs another format.
Columns that all groups of a peptide share might save 8%. Dilated rows might save 4%, but the peaks near a dense ion must then be kept twice, at about 5 bytes.
Columns in blocks of four for `vpdpbusd` might save 10% with AVX-512, and little with AVX2. We know no way to 0.55 on these machines. Nothing was timed on a Xeon.

## How it is tested

The tests against brute force pass unchanged: the property test, `likely_labs.rs`, `edges.rs` and the real spectra. A new one reads lists that end just around a whole vector.
`sheet_search` was fuzzed for over 58,000 inputs, and `index_files` for over 1,171,000. Neither found anything.

Tried by somebody who did not write it: a lab of 2.4 million spectra gave the same 1,291,773 hits as under 0.2.0, in 72,000 lists, with AVX-512, AVX2 and neither.
It held 1.3 million generated spectra, and the real libraries both at their own masses and crowded into 0.2 m/z. It also had 14 kinds of extreme spectra, such as 50 peaks in one dalton or at one position.
The 60 sets of options had k from 1 to 100, fragments from 0 to 1 Da and of 20 and 1,000 ppm, `after`, `as_of` and `where`. For the last, 0.2.0 was asked for the same deposits by their numbers.
The test of damaged sheets passed on 60,000 new files, with ten queries at once and overflow checks. Reading the new `unsafe` blocks, masked indexes and narrow sums found nothing. The new mapping of an index in `/dev/shm` was read, and its speed was not measured.
