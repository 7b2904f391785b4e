# CO9: Just after a failed upload, a late `--replace` erases a later deposit

Found in 0.5.0 by the tester of the core.

## How it shows, and why

- **Promise.** `api.md`: "a copy of the upload that arrives late withdraws no later deposit". GEN-3.
- **It takes** one upload of any other file that got 503 in the last 15 s, and one delayed request from the project's own command. Both come of the same outage.
- **What happens.** The lab has one deposit, but the command sends `SpectraMesh-Seen: 0/2/0`. Its `--replace` is held up. The curator replaces the run again, and gets a receipt for deposit 2. The late copy then gets 201, and deposit 2 is withdrawn and erased. Without the failed upload it has `0/1/0`, and gets 409.
- **Cause.** `deposits_so_far` in `crates/lab/src/machine/listing.rs` adds `unsettled_count()` to the ledger's count, though those files may never get a number. `seen < own` in `crates/lab/src/machine/requests/upload.rs` then takes the next real deposit for one that the client had seen.
- **The tester proposed:** Count only recorded deposits. If an unsettled file must be replaceable, name it by its digest, or let the command list again after a 409.

## Fix

`deposits` in `GET /v1/removals` counts only records.

## Cost

A bare `--replace` that began before a file got its number is refused, and must be repeated.

## Tests

- [`failed_upload_lets_a_late_replace_through`](../../checks/probes/removals/failed_upload_lets_a_late_replace_through.py)
