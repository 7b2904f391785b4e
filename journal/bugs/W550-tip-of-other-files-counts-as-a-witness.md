# W550: A tip with other files counted as a witness of an old backup's numbers

It is the rest of [W485](W485-bare-number-of-a-false-record.md). Seed 1,075 of the plan with the earlier release's tails found it, once W495's fix had given that seed another schedule.

A backup of 0.2.0 had published a file under a number that another's receipt has. The ledgers were lost, and a tip had so many deposits, but other ones. The node reported that loss, and left no mark, since the tip reached the number.
A second restore lost the report. A withdrawal by the receipt's number then erased the wrong file. Real nodes also keep a sealed copy of the report, and give it back, which the simulation does not model.

## Fix

A tip is a witness only if the directory's records give its hash.

## Tests

`a_tip_with_other_files_is_no_witness_of_such_a_number`.
