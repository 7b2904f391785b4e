# SU7: Any file may replace a withdrawn deposit, and is then erased with it

Found in 0.5.0 by the tester of suspected losses.

## How it shows, and why

- **Promises.** REPLACE-5, and `api.md`: "A number gets 409 unless that deposit has a scan of the file, or `digest` has at least 12 digits".
- **It takes** a mistyped `--replace=N` that names a withdrawn deposit, whose hashes the lab has. No fault.
- **What happens.** A file with no scan of N is saved as its replacement. A repeat of N's withdrawal by `DELETE /v1/files/DIGEST` then withdraws and erases that unrelated deposit, with 200. The command refuses such a repeat, and advises to withdraw the unrelated one.
- **Cause.** `named` in `crates/lab/src/machine/verdict/copies.rs`: "A withdrawn one has nothing to lose". The new file has.
- **The tester proposed:** Demand a shared scan or `--digest` whenever the lab has N's hashes.

## Fix

The number of a withdrawn deposit needs a shared scan or `--digest`, like that of a live one, as long as the lab has its hashes.

## Cost

Other files for a withdrawn deposit need `--digest`.

## Tests

- [`another_run_replaces_a_withdrawn_deposit`](../../checks/probes/removals/another_run_replaces_a_withdrawn_deposit.py)
