# W495: Disks of an abandoned history brought a withdrawn run back, and the lab did not say so

Seed 43,077,691 of the plan with alike digests found it at e8c0a13a.

## How it showed

1. A run is withdrawn, and then revived. The lab's disks are copied.
2. The directory and all those disks go back to before the withdrawal. The curator withdraws the run again, and that is confirmed.
3. The lab starts on the copies of step 1.

The revival was searched, and the lab was not `damaged`.

## Cause

Both withdrawals closed and ended the same links, so they left the same marks. The revival had the next link, and looked like one that followed the second withdrawal.

## Options

| Option | Why not |
|---|---|
| The tip names its era, and a ledger with no agreement as late is suspect | It was the first proposal. It fails if the tips come back too, although the directory still has the withdrawal. A node also notes an agreement before it reports, so a crash in between hides the loss |
| The revival's link names the withdrawals that it follows | A link has 15 bits for that, and two nodes that know different withdrawals would not close each other's link |
| The node withdraws such a revival by itself | It may have a receipt, and nothing tells which history the curator means |

## Fix

Each withdrawal leaves a mark of its own, made of its link and its era. It stands once that link is ended. A replacement first *overrides* the withdrawals of its run that its node knows, with a second mark, which is on two nodes and in the directory before the record is sent.
So a live reading behind a withdrawal that still stands is from another history. The lab reports its removal as lost, before the directory gets it or is confirmed with it (`lab/machine/chains/withdrawals.rs`). No node adopts such a file by itself.

The tip keeps the standing withdrawals, and gives them back to the ledger at the start. That replaces both rules of [W242](W242-abandoned-disks-revive-a-run.md).
A replacement in a run that was once withdrawn takes one more confirmation. No other deposit does.

The directory opens no loss again that has been accepted. If an earlier acceptance has named that very number, the lab therefore retires the deposit, which erases nothing. A third mark tells that from an acceptance of this report. Seed 50,311,710 of the new plan found the case.
Seed 51,143,176 showed that a confirmed directory must not get the records before the report, since any node publishes what it has.

Withdrawals by 0.4.0 have no such mark. They call off only the replacements whose links they have ended.

## Tests

`nor_does_a_revival_that_follows_the_withdrawal_of_another_history` brings back the disks with the directory, the disks alone, whole machines, and the first history's directory.
The new plan `they_do_so_too_if_abandoned_histories_come_back` moves whole labs between their histories.
It fails at 2 of 5,000 seeds if all eras leave the same mark. `nor_does_one_whose_number_an_earlier_acceptance_has_named` has the last case.
