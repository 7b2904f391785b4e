# H12: Another reading of a run passes for the lost deposit

An independent tester of the core found it. It is a gap in the fix of [K3](K3-forgetful-lab-is-covered.md): 0.3.0 gives the number to any file.

## How it showed

A lab and the directory go back, and the lab is `damaged` for one deposit. The curator sends the run again with another `--column`. It gets the lost number with no warning, the loss ends, and that number has other peptides than before.

## Cause

A gateway keeps a hash of digests alone, and a run's digest does not fix its entries.

## Fix

A lost number goes only to a file that proves to be the lost one (`Losses::admitted`), and a run that was converted with its identifications cannot. Its curator starts the lab on a later disk, or accepts the loss and sends the run again.
A hash of the readings in each gateway would let the same run mend the lab. That needs a new page, a new file at gateways and a new record of losses, and was not built.

## Tests

The quick test is `lost_numbers_go_only_to_files_that_prove_to_be_the_lost_ones`, and the probe is `other_reading_mends_a_lost_number`. Its control now accepts the loss before it repeats the first command.

## Cost

The very same run no longer ends a loss by itself.
