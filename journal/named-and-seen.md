# A change touches only what its sender named, as its sender saw it

## The problem

Testers of 0.5.0 found some twenty ways to erase a deposit that had a receipt, to search a withdrawn run again, or to undo a correction. Most took no fault, or one delayed request.
Three rounds had mended such bugs one at a time (G17, G21, G22, S2, W225), and each new path to a replacement had missed some of those guards.

The directory already had a compare-and-set: it commits a replacement only while its link is open. But the lab picked the target and the link when the request *arrived*.
A header said what the sender had seen, but it was optional, the watcher never sent it, and five places in the lab each looked at one part of it.

## The rule

`refuse_unseen` in `lab/machine/verdict/seen.rs` judges every upload and adoption that is to get a number, in the step of the machine that takes its link. `refuse_unseen_context` does so for a context.

| The request | It needs |
|---|---|
| Replaces a live deposit | Its number, or a number within the count of records that its sender saw |
| Replaces one that was ever kept | Also the present count of keepings |
| Revives, by `replace` or by `revive` | The present tag, which also changes with a repeated withdrawal |
| Changes a corrected context | That context's present version |
| Names a number, once numbers have been given anew | A tag of the present era |

A missing header stands for the first state of the deposit that is named. A late copy of such a request is harmless, since the deposit never returns to that state.
So the commonest plain requests still work. Clients read the version once, and repeat it with every retry.

It took the place of `revival_of`, `is_unseen`, `has_just_come`, `refuse_kept`, the tag's check in `save`, the unsettled files in the count of deposits, and the watcher's `AddLabels`.

## What lost

| Option | Why |
|---|---|
| A first request that finds the target, and a second that names it | If the first is an upload, it doubles the traffic, and can itself be late: in CL18 it would name the later deposit |
| A token for each deposit | It is sound, but `SpectraMesh-Seen` would have to stay beside it for the commands of 0.5.0 |
| Always demanding the header | It breaks every script that replaces, revives or corrects, and most of those requests are safe without it |
| Setting replaced deposits aside | Curators replace in order to erase. It would hide the loss and not prevent it |
| Never taking a context with a replacement | It contradicts the guide, and ten tests of the simulation failed with a milder form of it |
| The era in every tag | A replacement that is retrying would fail at each power cut of the directory. So only a lab whose numbers were given anew has it |
| A hash of the records that the sender saw, in place of the era | It is exact, but needs a fourth part in the header, which nodes of 0.5.0 refuse and documented scripts do not send. The tag is opaque, so they all carry the era unchanged |
| Stopping a `--revive` by the directory's note of a start | It needs no level, but each repeated withdrawal would make every upload of the lab read the directory again |

## Withdrawals that starve an upload

A commit held only if the lab's count of retired deposits was unchanged. Once a try took longer than the gap between two withdrawals, every try failed ([W601](bugs/W601-withdrawals-starve-an-upload.md)).

| Option | Verdict |
|---|---|
| Withdrawals give way to an upload that has lost | Any node that hears of a withdrawal may send it to the directory, so one node cannot hold it back. It would also delay the change that must be quickest |
| After a loss, a plain upload ignores removals | Its scans could then get a number after their withdrawal was confirmed |
| The commit names the deposits whose removal matters | **Chosen.** A second try is outdated only by a deposit that it may repeat, or by one that was both saved and removed during that try |

The first try is as before, so an upload that meets no withdrawal costs what it did. The same command carries the links that a `--revive` needs open.

## Wrong guesses

- **The prototype was thought to end W600,** by reading. It did for a race with a withdrawal. The loser against another replacement still waited 8 s, because the old deposit is live until the winner is published. The short promise check showed it.
- **A repeat of a replacement counted as keeping its new deposit.** That had been harmless. Under the rule, a client that had lost one receipt could never again replace that deposit without the header. The promise check showed this too.
- **Refusing a loser at once also refused a replacement's own twin,** if that had got its number while the upload was examined. Such an upload is now judged again. That was the promise check's third find.
- **We feared that withdrawing a retired deposit would leave the tag as it was.** A retirement closes the first link, so that withdrawal is a repeat already.
- **The first random test was too gentle.** It delivered late copies at random, and in 18 seeds on 0.5.0 it never revived a run. It now also holds one order, aims the next at the same deposit, and then delivers the first.

## The random test

`checks/probes/removals/curators_commands_follow_a_model.py FIRST COUNT` gives 60 orders for each seed to a real lab of one, two or three nodes. They are `deposit` with random answers, keeping, `lab watch` and `lab approve`, `withdraw`, `admin retire`, `lab context`, and plain uploads and corrections with and without their headers.
Proxies hold some back, deliver all but their last byte, or repeat them at another node. After each step the lab's list is held against a model of what each order named and saw. An order that has named and seen all must succeed.

It plays one request at a time, and has no restores, adoptions or faults of nodes. The simulation has those races (`late_changes.rs`).

On 0.5.0, seeds 1 and 4 of the six in CI fail, by a revival and by an erasure.
