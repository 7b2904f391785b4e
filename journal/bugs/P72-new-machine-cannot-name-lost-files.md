# P72: On a new machine, `lab deposits` could not name the lost files

An independent tester of the operator's tools found it. 0.3.0 keeps no former keys at all.

## How it showed

A lab of one node restored its folder with the old keys, and joined with `--replace`. Every deposit since the backup was listed as `(name unknown)`.

## Cause

The keys in `node.former` were tried only for contexts. A name was encrypted anew only from the deposit's file, which was lost.

## Fix

Those keys are also tried for a name, and for the digest of the entries that it may carry. When such a name is encrypted anew, it keeps both.

## Tests

The quick test is `a_former_key_names_a_lost_file_and_its_entries`, and the probe is `new_machine_cannot_name_lost_files`.

## Cost

A name that no present key opens is tried with each former one.
