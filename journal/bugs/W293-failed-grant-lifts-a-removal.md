# W293: A grant with `--lift` ended a removal even if it then failed

## How it showed

`admin add-to-group consortium ada misspelt --lift` failed for the second name, and said that it had done nothing. But it had lifted the removal of `ada`, so an old grant that was repeated from the log put her back into the group.
It was first reported of `policy block`, which has no such flag.

## Fix

All three grants are first tried as they are. The flag ends a removal only if the grant is refused for that very reason, which is looked at after the names.

## Tests

The probe `repeated_grant_lifts_a_later_removal` has the case, and failed without the fix.
