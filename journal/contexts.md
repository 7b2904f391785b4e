# The context of a deposit, and searches that filter by it

## The problem

A hit named a lab and nothing else, so a synthetic standard looked like a case. A context is the first thing about a deposit that can change, and everything here rested on
deposits that never do: a digest covers the file, and two replies about one pin are equal. It also says what a lab studies, so it cannot lie in the directory as plain text.

## Where it lives

These were weighed on paper, and only the last was built.

| Option | Why not |
|---|---|
| In the deposit's file in the log | A correction would rewrite gigabytes, and peers compare files by a digest that does not cover it |
| At the lab alone, like the policy | A node with an old disk cannot know that it lacks a correction, and gives wrong answers. A lone node that loses its disk loses all contexts silently |
| The same, with a version vector in the directory | It notices a loss, but cannot say which deposit has lost what, nor get it back |
| The directory orders corrections by compare-and-set | Sealed volumes do not have their names at hand when a command is applied |
| **In the ledger, with an encrypted copy behind the deposit's name** | Chosen. Names are already paged, sealed into volumes, erased with a withdrawal, and read at each start. The directory's format does not change |

The version is in the clear, so a node that cannot open a peer's copy still knows that it lacks something. A new deposit's context is on two nodes before its file is kept, and goes with its record.
So no node can count the deposit and not know of its context. A deposit without a context takes none of these steps.

**Versions use no clock.** With a plain counter, a correction that failed after reaching one disk could come back a day later and outrank a confirmed one. So a counter is odd until two nodes have it.
It also begins above the directory's count of the lab's starts, which outranks whatever a node's former self still has on its way. A wall clock would have been shorter to write, and any clock may jump.
The whole context is one value. Versions for each field would have merged two simultaneous corrections, but the directory would have seen which fields are set.

## Exactness while a correction spreads

A hedge asks two nodes of a lab, and they may differ in a context. Their merged hits are the top k over the union of two sets of deposits. That is exact if each deposit may be judged by its old context or its new one,
which is what we promise. Thresholds stay sound, since no hit leaves the answer.

The first plan had the gateway fetch and cache contexts, as it fetches peaks. That adds a far round trip that is not hedged, needs a cache for each researcher, and can show `mouse` beside a hit that `human` chose.
**So each hit carries its own context.** Its length fits the four bytes that the record had for two lengths, so a batch that does not ask pays no byte for it, and no relay has any logic for it.
A look-up's count carries its spectra by distinct context, and not by deposit: albumin is in nearly every deposit of a lab.

Of two counts from one lab, relays kept the greater, as that of more deposits. Under a filter that is false, so a count now says how far it went.

A node of three can be cut off from its peers and still be asked. It now hears a peer after the request has come, by the rounds that vouching already had. Our clients always ask for contexts, and would then have lost
labs in faults that used to cost nothing. So without a filter such a node answers, and leaves the contexts out.

A withdrawn deposit's context leaves the disk at once, but stays in memory while batches may still count the deposit. Otherwise a filter would drop a deposit that the coverage does not list as retired.

## What the simulation found

Every change has a value of its own. After one is confirmed, no later batch may meet the value of any change that had ended before it began. In the first 30,000 schedules no answer was wrong.
In 13, a node never filtered again. In the five that we read, the directory had been restored and a disk of the lab lost or damaged, and in the one that we traced the node had seen a version that was then lost everywhere.
We kept that behaviour, since the other choice is to answer by a context that is known to be out of date. `/healthz` names the deposit, and the simulated operator gives it again, but only after such a double loss.
That operator first acted at once, and so also helped nodes that had just started: 36 times in 3,000 schedules, against a limit of 30. It now waits 45 s.
One of the 13 had lost no disk, and so still failed. That was a bug, [F970](bugs/F970-node-waits-for-a-lost-unconfirmed-context.md), and the only failure in 43,000 schedules with some 300,000 corrections.

## Names

Values are stored as given, and compared by keys that the lab makes of both sides. 141 terms of the vocabulary were checked against the releases of NCBI Taxonomy, Uberon, Mondo, PATO and PSI-MS.
The other 33, which are plants, microbes, viruses and Unimod's labels, were not. Dropping all punctuation would have made `COVID-` equal to `COVID+`, and `run-1-12` to `run-11-2`. So only the vocabulary's own words are compared loosely.

Published SDRF files (bigbio/proteomics-sample-metadata) taught three things. Accessions are often wrong, because a spreadsheet has counted them up, so the name counts first.
A multiplexed run has several diseases, so a value may have alternatives. And 33 of 260 files had no last line break, which our reader of tables takes for a file that is cut off.
Such a file is now read unless its last value is one that would be used. Then 259 gave their first run a context. The other names no data file in its first row.

## What a filter costs

`bench lab --spectra 20000000 --deposit-size 10000 --first-wave 0 --seed 77 --filters --queries 6000`, one run each, on two cores of a busy machine. An unfiltered query without a threshold took 20 to 21 us.
The table has the ratio to that, and in brackets the ratio for a filter's first 200 queries. None of 43,000 answers was wrong in either run.

| Deposits kept, of 2,000 | 1,000 | 200 | 67 | 20 | 2 |
|---|---|---|---|---|---|
| A bitmap, asked for each spectrum | 1.18 (1.06) | 1.43 (1.45) | 2.21 (2.03) | 2.76 (2.13) | 3.22 (3.08) |
| And the groups that have a kept spectrum are remembered | 1.17 (1.22) | 1.42 (1.61) | 2.23 (2.03) | 1.54 (1.97) | 1.46 (1.67) |

Under a narrow filter the threshold stays low, so a query looks into every group. `index/kept_groups.rs` reads a tile's labels when a first round has given fewer than k hits, and remembers the result with the snapshot.
**The goal of 2 is still missed near one deposit in 30.** Our guess is that the first round gives k weak hits there, so that no label is read. Reading them before every second round is the next thing to try.
A filter that keeps no deposit searches nothing.
