# A lab's first read of the directory

## The problem

A restarted lab was missing for up to 6.9 s while replicas failed one at a time, and an old, far lab for over 5 s with no other fault ([V22](bugs/V22-old-far-lab-restarts-too-slowly-again.md)). The promise is 5 s.
A far lab of 20 million needed 4.9 to 6.4 s. An earlier study showed that mapping its index gave only 3.7, because round trips took 3.

A start did all this in a row:

| Step | Round trips to a replica |
|---|---|
| Open the index, and check the log for 2 s | |
| Dial a replica drawn at random, which may be the farthest, or paused | 3 |
| Note the start | 1, and a commit |
| Read the marks, the records, the marks again and the records again | 4, each with a read through the leader |

The second pair was there because marks count only if the lab was confirmed before they were read, and only the page of records said so.

## What we did

- **One call** notes the start and brings all of it. The replica looks at whether the lab is confirmed, then at the marks, then at the records, which is the order that the rule needs.
- **The node dials every replica while its disk opens,** and asks each how it is. The read goes to the first that serves, or to the leader if that has answered by then. Those links are then dropped, so check-ins stay spread over the replicas.
- **A lab of over a million spectra or 2,000 files leaves its log to the background check.** It did so before with whatever 2 s did not cover.

The floor is the hearing of revocations, which is four round trips to a majority, and then one round trip and two of the leader's quorum. The index opens beside the hearing.

## Measured

These are seconds from the start of the process until the lab is covered, on the `global` network. They ran on ten cores of an Intel Xeon whose other cores were overloaded, with the `dev` profile, old and new side by side.

| | Before | After |
|---|---|---|
| Six labs of 20,000, with no other fault | 2.3, 2.4, 1.3, 1.9, 4.1, 2.6 | 0.7, 1.3, 0.7, 1.3, 1.3, 1.3 |
| The same, while one replica restarts and another is paused | **6.0,** 4.2, 2.4, 4.2, 4.1, 4.9 | 3.3, 3.0, **3.2,** 1.3, 3.2, 3.9 |
| A lab of 43,200 deposits, 250 ms from every replica | 5.2 | 2.1 |
| The farthest lab, of 20 million | 4.9, 5.0, 6.4 | 2.2, 2.3, 2.3 |
| The same, with its files dropped from the page cache | 5.8 | 2.3 |

The last two rows have the earlier study's figures for 0.4.0, with the same script, and not a run beside ours. The cold files may still have been in the host's cache.
On cores with four times as much work as they could do, that lab took 11 s, of which 9 went to its index. A slow disk would do the same, since the whole index is read before the first answer.

**We did not time the three changes one by one.** The first two rows have a log that takes no time to check, so their gain is that of the first two changes. The earlier study gave 4.1 s for the third alone.
A second run of the second row gave 1.3 to 3.3. An optimised build on five idle cores gave 0.7 to 1.2 for the first row, and 0.7 to 4.0 for the second. That row also has [the replicas' witnesses](witnesses-for-restarts.md). What is left of it is mostly the election after a paused leader.

## Not built

| Idea | Why not |
|---|---|
| Ask all replicas at once | Each would note the start, and a late note makes the lab's next deposit read again |
| Read while the disk opens | It would save about 0.4 s. The read needs the ledger, which would have to be opened apart from the rest |
| Skip the read through the leader after the commit | It saves one round of the quorum, and needs another message between replicas |
