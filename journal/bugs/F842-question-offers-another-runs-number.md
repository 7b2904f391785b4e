# F842: the lab's question offered the number of another run to replace

Found by upgrading folders that 0.2.0 wrote. No release had it.

## How it shows

A lab had lost six old deposits. Each run that was sent again got a message that ended in "add --replace=1", whichever deposit it was.
The lab cannot check that number. So a curator who copied the flag withdrew another run for good, although a backup could have restored it.

## Cause

The message named the first of all deposits that the lab could not rule out.

## Fix

Where the lab has found no shared spectrum, it offers no number, sends the curator to the list, and says that the withdrawal is for good. A wrong number is still obeyed, since only the curator knows.

## Tests

`a_lost_run_of_an_earlier_release_is_restored_by_its_old_bytes_or_replaced` in `cli/tests/custody/rewritten.rs` has one more assertion, which failed without the fix.
