# F560: a held-up change of policy that names no version can undo a later block

Found by the developer who fixed [F351](F351-late-trust-undoes-block.md), of which it is the rest.

## How it shows

A client of the API sends `trusted` without `based_on`, and the network holds that up. The curator blocks the researcher. Then the request arrives, gets 200, and the researcher gets hits.
`spectramesh policy` always names a version, and is safe.

## Cause

Such a request has the same bytes, and arrives at the same time, as one that the curator sends after the block in order to lift it.

## Fix

A node must treat the two alike, so it refuses both: a change that loosens the policy gets 428 unless it has `based_on`. This page first said that there was no fix, because the API promised to take the second.
That promise was given up. [The journal](../names-and-all-clears.md#loosening-a-policy) says what counts as loosening.

## Tests

`checks/probes/access/held_trust_without_a_version_undoes_a_block.py` fails with release 0.2.0. `only_a_change_that_could_allow_somebody_more_loosens` has the rule.
