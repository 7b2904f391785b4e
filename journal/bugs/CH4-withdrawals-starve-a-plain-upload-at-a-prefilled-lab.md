# CH4: At a lab that a generator has filled, withdrawals can still starve a plain upload

It is open. It is what the fix of [W601](W601-withdrawals-starve-an-upload.md) leaves. Nothing is wrong or lost, and only benchmarks have such labs.

## How it shows

While the directory is slow and the lab withdraws a deposit during each try, a plain upload by HTTP gets 503 after 8 s. Commands are not affected.

## Cause

An upload can ignore a removal only if it was compared with that deposit. A plain upload is never compared with generated deposits.

## Why it is open

That comparison would hash all generated deposits, for which a benchmark's machines have no room.

## Tests

- `withdrawals_starve_no_plain_upload_at_a_prefilled_lab` in `crates/lab/tests/simulation/late_changes.rs`

It is expected to fail.
