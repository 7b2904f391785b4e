# When the directory and a ledger give one number to two files

## The problem

The old rule went by one bit. A published record beat the ledger, and the ledger beat an unpublished one. [F562](bugs/F562-old-backup-publishes-a-false-record.md) breaks the first half,
and [F639](bugs/F639-abandoned-disks-displace-a-record.md) the second. Turning either half round had only moved the loss.

## The rule

A number is given twice only if its first record was lost or never committed, so the later record stands, if it is sure to be committed (`lab/machine/dispute.rs`).

| What is known, in this order | Who is right |
|---|---|
| The lab has confirmed this era | The directory |
| An operator has settled this very dispute | The side that they chose |
| The ledger's record was agreed in the era of the directory's, or in one that descends from it | The ledger. But nobody, if the directory's is published |
| The directory's is of the present era. Or it is published, and all the ledger's eras ended before its own | The directory |
| Nothing of the kind | Nobody |

The directory notes, as each era ends, which numbers it gave or had confirmed. A ledger gets a line `agreed COUNT ERA`, in the same write as the records, and peers pass those on.
An era's first line lists up to 32 earlier ones. Until a lab is confirmed, a node takes no record that it lacks before it has heard its peers, even a published one.
Otherwise a node on an empty disk would take a false record, and then outvote its peer.

## The first rule was wrong

It let the directory's record win whenever its era was the later, published or not. That settled F639 with no operator, and passed 135,000 schedules. Seed 11572317, with tails, then lost four receipts.
After one restore, a leader was cut off before the lab had given its records back, and logged a new file as number 1. The directory later went on from that folder, and the lab's disks from before the first restore.
The later era's record had never been committed.

Counting only eras in which the lab had confirmed would pass that seed. But a tail can follow a confirmation too, and those folders are then exactly F639's. So an unpublished record of an earlier
era never wins by itself, and F639 needs an operator. The first rule is in the commit "Let the later history keep a number, and ask where neither is".

## What was considered, and not built

- **A term in every record.** That was the plan. But a term can only order two records of one era, and there the order is known. A ledger takes only what is committed,
  and a confirmed era drops nothing, so the directory's record must be a deposed leader's. Terms of different eras cannot be compared, since each restore counts on from its backup.
- **An era in every record.** It would change every volume and each reply, and be wrong after a lab has given an old record back. What counts is the last agreement, and one line says that for all records.
- **Eras ordered by the wall clock.** Fewer disputes, by a guess.
- **Settling at one node only.** In a lab of three, the other two would agree with each other and go on disputing. So the operator's word goes through the directory.
- **`--keep lab` or `--keep directory`.** A digest is what the receipt shows, and a repeated or late command cannot then choose the wrong file.

## How often an operator is needed

| Schedules of the lab's simulation, under the first rule | Settling commands after a lost disk | With all disks kept |
|---|---|---|
| 60,000 without tails | 8 | 0 |
| 60,000 with tails | 40 | 1 |
| 15,000 with tails of the earlier release | 248 | 340 |

None of these failed. The earlier release's tails used to fail in 119 of 6,000.

## What it costs, and what is left

- A deposit adds a line of about 35 bytes to the ledger. A read of the directory and a message to a peer carry up to 32 eras.
- A ledger of an earlier release names no era. If it meets a tail before the lab has been confirmed once, the operator is asked where the ledger used to win.
- A lab that is not confirmed can now have its own published records dropped. Retirements go by digest and hold, and the lab is marked as renumbered.
- In seed 12220413 the lab reported its dispute, and the simulated operator chose the wrong side. Both files had had a receipt for number 1, and only a later receipt told the histories apart.
  A real operator is shown only the first number that differs, and could err in the same way.
- Two histories that never meet are not found. If one is only shorter than the other, nothing differs.

## Tried by somebody who did not write it

- **Ordinary restores.** Labs of one, two and three nodes went from 0.2.0 to this release while curators deposited and a researcher searched. The directory was restored four times, also from 0.2.0's backup and from an
  abandoned era. Nodes were killed five times, and one disk went back to 0.2.0's. None of 214 receipts moved, no answer of 534 had a wrong number or lacked a covered deposit, and there was no dispute.
- **Disputes on processes.** A lab of two disputed number 2, with three deposits in one history and five in the other, a withdrawal in each, and a retirement. It was settled each way after another restart of the directory.
  No answer covered the lab meanwhile, and all three removals held. With one disk of each history, no operator was needed.
- **The simulation with the fence,** on seeds from 85,000,000: 20,000 schedules of each of the three kinds passed. Their settling commands were 2, 16 and 660. So did 30,000 in which each start wipes the ledger's eras,
  as if it were an upgrade. None of those needed an operator with all disks kept.
- **The simulation no longer noticed a lab that asks too often.** It does now ([changed-tests.md](changed-tests.md#histories-that-disagree)).
- **Seed 12220413, run again.** The first history was abandoned, then restored, and got deposits 4 and 5. The latest receipt for number 1 was of the history in between, and keeping that file dropped deposit 5.
  So the guide is right to go by the history that the lab used last. The lab's own message points only to that deposit's receipt, and shows nothing of the later records. Listing both sides' last records would let an operator check. That is not built.
- **The guide assumed a receipt.** In 35 of 261 simulated settlements, no receipt that still held had the number. Keeping the lab's file was never the worse choice there, so the guide now says that. Those schedules had tails of the earlier release.
- **Left as it is.** `lab deposits` repeats its 503 for 30 s. The losing history's files get their new numbers only after about 10 s, and no list shows them until then. If the lab's file is kept, nothing lists the directory's dropped records.
  By reading: where the directory wins without an operator, the lab knows that it gave up a number, but only a gateway that saw the old numbers marks it as renumbered.
