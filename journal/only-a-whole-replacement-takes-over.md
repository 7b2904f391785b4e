# Only a replacement that can be searched takes over

This amends [one-entry-replaces.md](one-entry-replaces.md), whose second rule said that the withdrawal follows from the record alone.

## The problem

A record has no receipt until it is published, and the deposit that it replaces has one. If the record's file was lost in between, or the administrator retired it, the lab traded confirmed data for nothing ([W240](bugs/W240-lost-replacement-erases-the-old-deposit.md)). Four new scenes of the simulation all failed.

## The options

These were judged by reading.

| Option | Verdict |
|---|---|
| Retire the old deposit in the step, and erase it only later | It keeps the file, but a retirement cannot be undone, so the run is still searched no more |
| Let the lab retire a lost replacement by itself | It needs no operator. But a curator who repeats the command would be refused, and after a restore of everything it would undo a replacement with a receipt in silence |
| Refuse to retire an unpublished replacement | Nobody could then stop that run while its lab is down |
| **Publish no further than the files reach** | Chosen. The replacement is a lost deposit like any other: it is sent again, or retired |

The cost is that later deposits get no receipt while the replacement is lost, since numbers are published in order. The refusal names it. Such a lab is `damaged` anyway.

`lab/machine/chains/takeover.rs` has the rule. It needed three things:

- A replacement that is retired while its predecessor is not withdrawn has taken nothing over. That needs no mark, since a publication does both at once.
- The administrator can retire it while the step is on its way. So the step names the replacements for whose sake it withdraws, and fails if one is retired (`LabChange::TakeOver`). We first had the directory skip such a withdrawal, on paper. In a chain of two that either doubles the run or erases it.
- A node finds damage in its log only when it reads a file. So after a start it reads an unpublished replacement before it publishes that.

## What failed on the way

| Draft | What happened |
|---|---|
| A node went by its tip only if its ledger had those records at the start | An old disk beside a good tip held back a replacement that had a receipt: 1 of 6,000 schedules. It now looks again when it has the directory's records |
| Any predecessor that was not withdrawn held a replacement back | A damaged ledger had lost only that line, and the lab published the retirement without the replacement: 1 of 20,000 |
| A replacement was held back although a later one had taken over | The lab published that one's withdrawal alone: 1 of 90,000. Nothing is now held back below it |

If the directory and all of a lab's machines go back to just before the publication, and the file is lost too, the node sees what it sees after a power cut. It then holds back receipts that it cannot know of. That is [K56](bugs/K56-loss-that-no-gateway-saw.md).

## A withdrawal without its replacement

The simulation had excused an answer with neither reading whenever a disk was lost and the directory restored. Without the excuse, 3 of 8,000 schedules failed. In each a damaged ledger had lost records, and kept the withdrawal.

We guessed that silent cases were common, and they were not: in 20,000 schedules in which disks fail with the directory, a tip or a file without a number had always shown the loss. Two scenes in which the tips go back too did show silence ([W241](bugs/W241-withdrawal-outlasts-its-replacement.md)).

So a withdrawal that a replacement has caused now leaves a mark. If the mark has no successor, the lab reports a loss before a confirmed directory hears of the withdrawal. The absence of a curator's closing would have needed no mark, but 0.3.0 closed nothing, and a power cut can part the two lines.

The simulation now excuses a run only if its replacement is missing, and the lab was called `damaged` for a loss that included it.
