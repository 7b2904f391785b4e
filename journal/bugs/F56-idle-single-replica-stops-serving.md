# F56: a directory of one replica stopped serving when it was idle

Found by the reviewer of an earlier fix.

## How it showed

A test left a directory of one replica alone. After 1.5 s the replica called itself leaderless, and 7 s later it recovered as if it had crashed.
That repeated for as long as nothing was written.

## Cause

A leader is in touch if a majority has lately acknowledged it. With no followers there are no heartbeats, so Raft noted no acknowledgement.

## Fix

The only replica of a directory is in touch whenever it leads. A recovering replica of three or five, which may be the only voter for a moment, is not.

## Tests

`a_directory_of_one_replica_goes_on_serving_while_it_is_idle` in `directory/src/tests/members.rs`.

## Cost

None.

## Review

With the fix switched off, the test fails.
