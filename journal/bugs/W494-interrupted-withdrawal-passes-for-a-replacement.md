# W494: An interrupted withdrawal passed for a replacement, and a sound lab was `damaged`

Seed 42,089,670 of the plan with alike digests found it. It needs a full disk at a lone node, and a restore. Nothing was lost, and no release has it.

## Cause

A curator withdrew a run by the digest of a deposit that was gone already. Its later readings are then withdrawn at once, but their links are closed only after the peers have been heard. The full disk ended the request between the two.
The node also gave up the record of the last reading, which was on no disk. So it had a withdrawn deposit whose run was not marked as withdrawn, and no replacement of it, and reported that as lost.

## Fix

Whoever withdraws a file for a curator marks its run first. [W492's fix](W492-restoration-withdraws-without-publishing.md) relies on that too.

## Tests

`an_interrupted_withdrawal_of_a_run_is_no_lost_replacement`.
