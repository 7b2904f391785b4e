# F841: `withdraw` reported success while the deposit's replacement was searched

Found by upgrading folders that 0.2.0 wrote. No release had it.

## How it shows

The changelog asks curators to make their runs again with `--replace`, and to name deposits by digest. A curator who later gave `withdraw` the digest or number of the first receipt read "Hits stop within 10 s", and the command exited with 0.
The same spectra were still found, under the replacement's number.

## Cause

The list did not say that one deposit had replaced another, so the command only repeated the old withdrawal.

## Fix

A row of the list has `replaced_by`. `withdraw` follows it, withdraws what was named, and then fails with the digest of any replacement that is still searched.
It does not withdraw that one unasked. Curators repeat old withdrawals after a restore, and one of those deposits may have been published again on purpose.

Over HTTP, a client must read `replaced_by` itself. `DELETE /v1/files/DIGEST` follows replacements of the same digest's files, but not that of a run that 0.2.0 converted.
With numbers and `--yes`, the command also goes on without the list if the node gives none.

## Tests

`withdrawing_a_replaced_deposit_fails_while_its_replacement_is_searched` in `cli/tests/custody/rewritten.rs` failed without the fix.
