# K5, K10: `deposit` saves a copy of a run as a second deposit

They were found by an independent tester of the known issues. K10 is what [F312](F312-unrecorded-old-upload-is-duplicated.md) left. They are open.

## How it shows

Counts and hits with `distinct: spectrum` double. Neither needs a fault.

- K5: `deposit` gets the same library in gzip, or the same run as MGF after mzML.
- K10: the commands of 0.2.0 and 0.3.0 deposit the same run, in either order.

## Suspected cause

A plain `deposit` is compared only with deposits of 0.2.0.

## Leads

The command could ask about a whole copy. Plain HTTP must go on giving other bytes a new number.

## Tests

The probes `copy_by_hand_is_a_second_deposit` and `old_client_doubles_a_run` are expected to fail, and their controls to pass.
