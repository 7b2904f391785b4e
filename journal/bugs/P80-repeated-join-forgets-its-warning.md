# P80: A repeated `join` exits with 0 although the old key's revocation is not confirmed

An independent tester of the fixes for `join` found it.

## How it showed

A gateway was down while a lab got a new key, so `join` warned and exited with 3. The same command then exited with 0, although nothing had changed.

## Cause

`admin/join.rs` answered a repeat without asking anybody.

## Fix

The open [handover](../a-move-is-a-handover.md) is a file beside the key. Every `join` that finds it asks the directory, and warns until it is over. A repeat that starts the node still does so if nobody answers.

## Tests

`join_names_a_gateway_that_has_not_heard_of_the_replaced_key`, and the probes `repeated_join_forgets_its_warning` and `refused_token_file_hides_joins_warning`.
