# K14, K15: After a restore, a receipt is given for a deposit that is then removed

They were found by an independent tester of the known issues.

## How it shows

- K14: a lost deposit is retired, and the directory is restored while the gateways are paused. The file is found, and gets a receipt. The gateways wake, and it is retired again.
- K15: a lab leaves. Its folder and the directory go back to backups, and start before the gateways and aggregators. The lab gives a receipt for a file that is not searched once those are back. [F561](F561-departed-lab-rejoins.md) left this.

## Cause

A restored directory served after 2 s, whether or not any node had given its removals back. Only gateways kept retirements.
The design argued that the only other way was to wait for every gateway. It had overlooked a quorum.

## Fix

At level 16, the directory answers no lab until half of its [keepers](../keepers.md) have handed over, and aggregators keep retirements too. In K14 the file is now refused, and in K15 the lab gives no receipt.
That page has the cost. `leave` does not wait for the keepers, which save a departure a moment later.

## Tests

- `no_restore_undoes_a_removal_or_a_membership_that_most_keepers_have_saved`, in `crates/directory/src/tests/keepers.rs`
- `checks/probes/removals/lost_retirement_ends_a_new_receipt.py`
- `checks/probes/removals/departed_lab_gives_a_receipt.py`
