# S10: A lost disk forgets the withdrawal of a file that has no number

It was found by an independent tester of storage. It is open.

## How it shows

After a restore, `withdraw DIGEST` of a forgotten file says that the lab refuses it from now on. Later the lab's only node loses its disk, and the curator repeats all deposits, as the guide advises. The withdrawn file gets 201, and is searched.

## Suspected cause

A withdrawal without a number never reaches the directory (`Removed::File` in `lab/machine/requests/removal.rs`).

## Leads

The directory must record barred digests, which needs a new level.

## Tests

`checks/probes/removals/lost_disk_forgets_a_barred_file.py` is expected to fail, and its control to pass.
