# V6: A withdrawal in a dropped history erased the name of the deposit that got its number

A tester of the fix of [G6](G6-reopened-volume-loses-its-names.md) found it. 0.3.0 has it too.

## How it showed

The directory's history had withdrawn its number 1,022. The operator settled for the lab's files, so another file had that number. Once the volume had left the snapshots and the lab had lost its disk, that deposit had no name.

## Cause

`directory/storage/archive.rs` remembered the erased names by number alone, and never forgot one.

## Fix

It remembers number and digest, and takes the whole list anew from each snapshot's state.

## Tests

`a_withdrawal_that_is_dropped_neither_erases_nor_shields_the_next_file_of_its_number`, in `directory/state/tests/determinism.rs`, and the probe `dropped_withdrawal_erases_a_live_name`.

## Cost

A replica keeps a digest more in memory for each withdrawn deposit. A name that 0.3.0 has erased in this way does not come back.
