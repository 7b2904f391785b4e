# O9: `admin found` keeps a wrong certificate, and advises revoking the only key

It was found by an independent tester of the operator's tools.

## How it shows

A gateway's address goes from A to B and back, with `admin found` each time. The folder holds B's certificate, and the warning names that very one as the one to revoke.

## Cause

In `admin/founding/mod.rs`, any recorded certificate that fits counts, also if a later one has replaced it.

## Fix

The record of a new key lists the keys that it was written over, and those never count again. So the way back gives a third key, and the warning names only the first two.
Records that 0.3.0 wrote have no such list, so a key that 0.3.0 wrote over counts until it is revoked.

## Tests

`a_key_that_was_written_over_does_not_count_again` in `admin`, and the probe `found_keeps_a_key_that_it_has_overwritten`.
