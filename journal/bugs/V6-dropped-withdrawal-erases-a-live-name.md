# V6: A withdrawal in a dropped history erases the name of the deposit that gets its number

It is open. A tester of the fix of [G6](G6-reopened-volume-loses-its-names.md) found it. 0.3.0 has it too.

## How it shows

The directory's history has withdrawn its number 1,022. The operator settles for the lab's files, so another file has that number. Once the volume has left the snapshots and the lab has lost its disk, that deposit has no name.

## Suspected cause

`Archive::erased`, in `directory/storage/archive.rs`, holds numbers and never shrinks. So the volume's new file is written without that name. A deposit that has a context keeps its name. By reading, a later withdrawal of that number would pass over the file.

## What is left to try

Erase by digest, as the log does.

## Test

The probe `dropped_withdrawal_erases_a_live_name` is expected to fail.
