# JN47: The first `deposit` at a very large lab can give up while the lab builds its hashes

Found in 0.5.0 by a reading of the journal, the tests and the documents.

The first `deposit` at a lab of 50 million spectra built the tables for 35 s, which is longer than `--retry-for`.

## Cause

The tables were built only on demand, and the lab answered 503 meanwhile.

## Fix

A node hashes each deposit as it comes, and earlier ones in the background (`lab/live_hashes.rs`). Generated deposits are still hashed on demand. While a command waits for either, the count at `/v1/uploads/NAME` rises, so the command goes on waiting. That also holds for commands of 0.5.0.

## What it cost

Every lab now has the tables, also if it only takes plain uploads.

## Tests

- `an_upload_that_is_followed_waits_for_all_the_hashing_and_shows_progress` in `crates/lab/src/curators/hashing_wait.rs`
- `generated_deposits_get_no_hashes_until_a_command_needs_them` in `crates/cli/tests/custody/hashes.rs`
