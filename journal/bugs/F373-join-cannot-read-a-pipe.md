# F373: `join` could not read its invitation from a pipe

Found by a tester of the operator's tools.

## How it showed

`deploy/compose.yaml` says to run `join /dev/stdin`. With a pipe there, it failed with "missing field `version`" (`checks/probes/operating/join_cannot_read_a_pipe.py`). Docker itself was not run.

## Cause

The file was read twice, first for its version.

## Fix

It is read once.

## Tests

`an_invitation_may_come_through_a_pipe` failed before the fix.

## Cost

None.
