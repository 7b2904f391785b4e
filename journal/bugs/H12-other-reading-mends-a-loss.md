# H12: Another reading of a run passes for the lost deposit

An independent tester of the core found it. It is a gap in the fix of [K3](K3-forgetful-lab-is-covered.md): 0.3.0 gives the number to any file. It is open.

## How it shows

A lab and the directory go back, and the lab is `damaged` for one deposit. The curator sends the run again with another `--column`. It gets the lost number with no warning, the loss ends, and that number has other peptides than before.

## Suspected cause

A gateway keeps a hash of digests alone, and a run's digest does not fix its entries. `refuse_lost_number` and `compare_sighting` in `directory/state/` go by that hash.

## Leads

Pages for gateways could carry a hash of the readings too, which needs a new message. Refusing every converted run until the loss is accepted would be safe, but the same run could then never mend it. Neither has been tried.

## Tests

The probe `other_reading_mends_a_lost_number` is expected to fail, and its control to pass.
