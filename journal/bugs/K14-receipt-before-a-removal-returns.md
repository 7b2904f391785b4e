# K14, K15: After a restore, a receipt is given for a deposit that is then removed

They were found by an independent tester of the known issues. They are open.

## How it shows

- K14: a lost deposit is retired, and the directory is restored while the gateways are paused. The file is found, and gets a receipt. The gateways wake, and it is retired again.
- K15: a lab leaves. Its folder and the directory go back to backups, and start before the gateways and aggregators. The lab gives a receipt for a file that is not searched once those are back. [F561](F561-departed-lab-rejoins.md) left this.

## Suspected cause

A restored directory serves after 2 s, whether or not any node has given its removals back (`directory/replica/probation.rs`).

## Leads

The cure of [K33](K33-restored-directory-obeys-a-revoked-key.md) would mend both.

## Tests

These probes in `checks/probes` are expected to fail, and their controls to pass.

- `removals/lost_retirement_ends_a_new_receipt.py`
- `removals/departed_lab_gives_a_receipt.py`
