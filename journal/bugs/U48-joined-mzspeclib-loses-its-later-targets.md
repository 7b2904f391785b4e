# U48: Joined mzSpecLib files lost the targets after a file of decoys

An independent tester of the clients found it. It came from a fix of this release, and was never released.

## How it showed

Of targets, decoys and more targets, each with its origin in the attribute set `all`, the later targets were left out as decoys.

## Cause

Sets of one name were merged across the files, and a decoy's mark is never overwritten.

## Fix

Each `<mzSpecLib>` begins with no sets. The rules of 0.3.0 still merge them, to restore its deposits.

## Tests

The probe `joined_mzspeclib_loses_its_later_targets` fails without the fix.

## Cost

None.
