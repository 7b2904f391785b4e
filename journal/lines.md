# Lines: a replacement finishes by itself, and a withdrawal ends it

This was the design of 0.4.0. [One entry of the directory](one-entry-replaces.md) now decides. A **line** is a deposit with its replacements.

## The problem

In 0.3.0 the HTTP handler replaced a run in two steps. It looked once at the old deposit, saved the new one, and withdrew the old one. The state machine knew nothing of `replaces`, although it finishes every file that has no number.
So the first step happened without the second ([K9](bugs/K9-interrupted-replacement-stays-double.md)), or after a withdrawal ([S1](bugs/S1-unfinished-replacement-revives-a-run.md)). The simulation had no replacements, and saw none of that.

We taught it those first (`lab/tests/simulation/lines.rs`). With 0.3.0's machine, of 1,000 schedules 383 searched a withdrawn run, 168 left a run searched twice, and 4 kept a withdrawn run's context.
Those numbers overstate the release's rate, since the simulation did not play the handler's second step.

## The rules

1. **A line has one live deposit.** A node that holds a published, live replacement withdraws the deposits that it replaces.
2. **A deposit that was withdrawn, retired or replaced takes no more replacements.** One that is not published by then never is.

`machine/line_keeper.rs` has both, with the argument for labs of up to three nodes.

## How a ledger remembers that a line is closed

| Option | Why not |
|---|---|
| Refuse any replacement whose predecessor is withdrawn | A dispute can drop a replacement's record while the withdrawal that it caused stays. Both readings would be lost |
| Withdraw the digest that the next reading would get | Nodes of 0.3.0 would obey that. But it misses a replacement by other files. It leaves gaps in the chain of digests, which an empty disk forgets. And a withdrawal that reached only a node which then died would later erase a replacement that has a receipt |
| A new line in the ledger, and a new field between nodes | It needs a new level, and 0.3.0 strips lines that it does not know |
| **Marks among the withdrawn digests** | Chosen. They are saved and passed on with the withdrawal itself, by 0.3.0 too |

These were judged by reading. Only the last was built.

There are three marks. `Closed` bars a deposit's unpublished replacements. `Published` exempts one for good, since a node that restarts does not know what is published. `Meant` says that the lab has accepted a file as a deposit's replacement. It is on two nodes before the file is ([Z6](bugs/Z6-withdrawn-replacement-leaves-the-first-reading.md)), and rule 2 withdraws no record without it ([Z4](bugs/Z4-new-node-withdraws-a-revival.md)).

A barred file without a number is erased, and its digest is not withdrawn. So recognition did not change, and `--replace=NUMBER` can use that digest again.
Such a **revival** must not be mistaken for the barred file. We first planned a mark for it, but its record can reach a node through the directory before any mark does, and that node would withdraw it.
So the record itself tells: the last two bytes of `replaces` are changed by a count. Each further withdrawal closes the next count.

## What ends a line

At first only a withdrawal did. So a replacement could outlive a retirement ([G10](bugs/G10-unfinished-replacement-revives-a-retired-run.md)), a quicker replacement ([S15](bugs/S15-replacements-after-a-lost-disk.md)), and a withdrawal that a restore had hidden it from ([G9](bugs/G9-later-disk-revives-a-withdrawn-run.md)).
Rule 2 now covers all three. Each needs its own evidence, because no node may withdraw a replacement to which another gives a receipt.

| The deposit was | Evidence | What we did not choose |
|---|---|---|
| Retired | `Closed`, which each node marks when it hears of that | A refusal by the directory would stop a deliberate replacement at a lab of 0.3.0 for ever |
| Replaced | An earlier record with the same `replaces`, which every publisher has | A mark would race with the other's publication, and could erase a deposit that has a receipt. Withholding the file would keep its digest from ever being sent again |
| Withdrawn after a restore | `Ended`, which a withdrawal marks once it has found no replacement | `Closed` alone is also left by a withdrawal that lost a race. Ending published replacements too would let an old disk erase one that was made after an accepted loss |

The options were judged by reading. Of 600 schedules, 61 had a run searched twice before, and 2 a retired run that came back.

## Notes

A mark can only be asked for. A *note* is a mark whose last 12 bytes can be read back, so a ledger can list all that it knows on one topic.

| Topic | Each note names | For |
|---|---|---|
| Retired | A file that was retired under a number which the ledger has given up | [P5](bugs/P5-retired-file-gets-a-new-number.md) |
| Second sources | The deposit whose receipt they got | [S11](bugs/S11-second-sources-are-not-recorded.md) |
| A run's start that lay in the future | The deposit of that run | [K7](bugs/U1-watch-revives-a-withdrawn-run.md) |
| A deposit | A time at which its curator chose to keep it | [S15](bugs/S15-replacements-after-a-lost-disk.md) |
| A replacement | Such a time that it overrules | The same |

The plan was a new line in the ledger, at level 16. Notes need no level, and nodes of 0.3.0 keep and pass them on. But those nodes list each as a withdrawn file, so a watcher that asks one of them holds more files.
An ordinary deposit leaves no note, because nodes send each other the whole set whenever it differs.

## The directory keeps the marks

From level 16, each node gives the directory its ledger's withdrawn digests, marks and notes (`machine/bar_mirror.rs`). The directory only stores them. A withdrawal waits for that, and so does a replacement before it is recorded. A note follows a moment after it is made.

| Option | Why not |
|---|---|
| A revocation for each | It would outlast a restore too. But every node holds revocations, and a long list [keeps gateways out](bugs/G4-long-reply-of-the-directory-never-arrives.md) |
| Sending them with every read of the lab's records | Each deposit makes such a read, and the set only grows |
| **One set for each lab, read at a node's start** | Chosen. Running nodes hear of new ones from their peers |

These were judged by reading. With the set, the simulation no longer excuses lost marks at level 16, unless the directory was restored too.

It costs 32 bytes for each digest on every replica, up to a million for a lab. After a restart of the directory each node sends its whole set again, of which only the missing go into the log.
The set ends the snapshot's record, and takes no byte while it is empty, so no new format was needed.

## What the upgrade finishes

0.3.0 let a mistyped number replace another run (K13). So a replacement without a mark is finished only if its record proves that it is of the same files or bytes. The node does not compare spectra for this.
Any other pair stays as it is, and so does a deposit whose replacement was withdrawn. An unnumbered replacement of a deposit that 0.3.0 has withdrawn is neither searched nor erased. `lab doctor` names all of those as `half_replaced`.

## What failed on the way

The simulation found each of these in our drafts.

| Draft | What happened |
|---|---|
| Of two replacements of one deposit, the slower file was discarded | Its record was already on its way, and was published with no file on any disk: 9 of 8,000 schedules. Now it gets its number. The quicker one then gave way to it, until a tester showed that this [erases a later upload](bugs/Z3-abandoned-replacement-erases-a-later-one.md) |
| "The node has read the directory" was taken from the count of the lab's starts | That count can be 0 after a read, and the rules never ran: 505 of 5,000 |
| A restoration took its count of published records earlier than its withdrawals | It gave back a withdrawal and left the replacement unpublished, so the run had no deposit for a moment: 1 of 60,000 |
| A replacement that rule 2 withdrew was not closed in its turn, and was overlooked once a restore had dropped its record | Its own replacement stayed on a disk, or was published: 2 of 60,000 |
| A closed line's context was simply dropped | After a revival the nodes differed in its context: 2 of 8,000. A node now remembers the version that it dropped, writes above it, and asks its peers again |

A probe found one more. A client chooses the digest of its sources, and ours all began with zeros, so one withdrawal closed every line. Among deposits that begin alike, the chain of digests now chooses.

## The last long run

Of 120,000 schedules from seed 100,000 on, six failed.

| Seeds | Cause |
|---|---|
| 166716 | The withdrawing node had not heard of a `Meant` mark, so a rival's file stayed on a disk, unsearched. A withdrawal now closes a withdrawn predecessor too |
| 219435 | A context whose record was dropped in a restore was never looked at again. It is now |
| 195877, 215866 | These look like a file that was erased before its withdrawal was on the disk, and then a restore. The eraser did not wait for the ledger ([S14](bugs/S14-full-disk-erases-before-a-withdrawal-is-saved.md)) |
| 193788 | A lost disk lost a `Meant` mark, so withdrawing the replacement left the old deposit. That is open |
| 168991 | An ordinary restore needed an operator. We did not look for the cause |

The first two causes were read from traces, and the long run was not repeated after their fixes.

Once retirements and rivals ended a line too, 3 of 24,000 schedules from seed 600,000 on failed. None is mended, and a change of the machine gives these seeds other schedules.

| Seed | By its trace |
|---|---|
| 603343 | The lab and the directory both went back, and lost a replacement's receipt. Its file and an abandoned rival's were on the old disk, and the rival won |
| 604686 | A retired deposit's file stayed, unsearched, when a revival of its barred replacement was withdrawn |
| 607935 | Two abandoned rivals were both published. A lone node had lost a line of its ledger, which was probably the mark of one |

## The cost

A withdrawal adds one mark of 32 bytes to each ledger, and so does each repeat of it. A replacement adds two or three. Nodes send each other the whole set when it differs, so their largest frame grew from 48 MB to 144 MB.
A replacement waits for one more write of the ledger, on two nodes. No time was measured.

## What stays open

- If the directory and the lab's disks both go back, withdraw again, as the guide says.
- At level 15, the loss of two disks, or of a lab's only one, can lose the mark that other files were meant to replace a deposit. An unfinished replacement is then `half_replaced`. If two replacements of one deposit had raced, withdrawing the loser no longer names the winner (3 of 60,000 schedules). The simulation excuses both.
- A node of 0.3.0 obeys no mark, and takes each for a withdrawn file, so it asks more questions. [S15](bugs/S15-replacements-after-a-lost-disk.md) has what an abandoned upload can still do.
- A replacement that 0.3.0 had recorded after the withdrawal cannot be told from a revival by 0.3.0, and is searched. Withdrawing the run again names it.
- In a lab of four or more nodes, two that have not heard of a withdrawal can publish a replacement at that very time.
