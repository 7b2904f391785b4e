# V8: After a restore, a repeated sheet put a removed researcher back in a group

An independent tester of the directory's fixes found it. It came from [the fix of K35](K35-revoked-person-comes-back.md), and was never released.

## How it shows

A sheet adds somebody to a group, and they are removed from it. After a restore the sheet is repeated, and their token gets hits from a lab that only that group may search.

## Cause

A forgotten person's row was sent with all its groups, which lifted the removal that the gateways had given back.

## Fix

A repeated row leaves out each group whose removal is on record, and the command warns that the row differs. It costs nothing.

## Tests

The probe `repeated_sheet_undoes_a_removal_from_a_group`.
