# FE2: A replica of a new mesh exits, and says that the level is dropped

A test of a lab showed it once, on a machine with ten times more work than cores. 0.5.0 has the same code.

## Cause

It was found by reading. A replica's status read its level first, and then how far it had applied its log. A leader that applied the raise in between said that it had applied an entry of its own term, and was at level 15. That is when [a replica exits](../dropping-0-3-0.md#exit-or-wait).

## Fix

The status reads the level last. That costs nothing.

## Tests

There is none, since the race lies between two reads in one function.
