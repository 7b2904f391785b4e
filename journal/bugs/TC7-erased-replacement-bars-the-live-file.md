# TC7: After a failed replacement is erased, the live deposit can never be restored from its own files

Found in 0.5.0 by the tester of the core.

## How it shows

`deposit --keep-unidentified --replace` of a deposit's own files gets 503, and is set aside. The curator gives it up with `withdraw DIGEST`, as the guide advises.
Deposit 1 stays searched, but its own command now gets 409, as a withdrawn file. Once its file in `log/` is lost, nothing restores it.

## Cause

A new reading of the same files gets the successor of their digest. `recognise` took the last of those that the lab knew, even if it was removed and an earlier one was live.

## Fix

If the last reading was removed and an earlier one is live, the files are that one. So they get its receipt, or restore it. A further reading of them needs `--revive` with the removed one's number, or with 0, as it did.

## Cost

Nothing.

## Tests

- [`erased_replacement_bars_the_live_deposits_file`](../../checks/probes/storage/erased_replacement_bars_the_live_deposits_file.py)
- `a_replacement_that_was_called_off_leaves_the_files_to_their_live_deposit` in `crates/cli/tests/custody/late_changes.rs`
