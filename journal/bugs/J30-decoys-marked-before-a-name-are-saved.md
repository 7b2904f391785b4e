# J30: Decoys whose mark stood before a protein's name were published

An independent tester of the readers' fixes found it. It came back with [the fix of J17](J17-mzspeclib-protein-name-drops-targets.md), and 0.3.0 has it.

## How it shows

A library's only marks are in `ProteinName`, as `Reverse_Vimentin` or `Decoy Insulin receptor`. All its entries are saved. The files were made up.

## Cause

Any plain word after such a mark was taken for part of a real name.

## Fix

Only the names that real proteins have are excepted: a species' or a strain's code after `REV_` or `Rev_`, and four that are listed. A real protein of another such name is dropped, and counted as a decoy.

## Tests

The probe `decoys_marked_before_a_name_are_saved`.
