# V22: An old lab far from the directory again needs over five seconds after a restart

The closing run of the slow probes found it. It is fixed.

## Cause

Since the fixes of N5 and S10, a start made five calls in a row, to a replica drawn at random, and only after its disk was open.

## Fix

It makes one, on a link that it has dialled meanwhile ([first-read.md](../first-read.md)).

## Tests

`restart_rereads_every_record` took 5.2 s before the fix, and 2.1 after it. `restarted_lab_waits_for_the_directory` adds replicas that fail one at a time.
