# JN13: A plain upload doubles live scans with no word

Found in 0.5.0 by a reading of the journal, the tests and the documents.

A file was sent again by plain HTTP, with one more line break. It got the receipt of a new file, and each of its scans counted twice.

## Cause

A plain upload was looked up only among the withdrawn deposits.

## Fix

It is looked up among the live ones while it gets its number, and a warning in its receipt names those that it has doubled. It is still saved, since scripts may rely on that. If the node has not hashed all its deposits within a second, the receipt says that it cannot tell.

## What it cost

Every plain upload is hashed. [The journal](../hashes-before-need.md) has the times.

## Tests

- The probe [`plain_upload_doubles_scans_in_silence`](../../checks/probes/removals/plain_upload_doubles_scans_in_silence.py)
- `the_receipt_of_a_plain_upload_names_the_live_deposits_that_it_doubles_at_any_node` in `crates/cli/tests/custody/hashes.rs`
