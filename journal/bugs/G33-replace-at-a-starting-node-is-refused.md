# G33: A `--replace` that waits for a node on an empty disk is refused

The closing run of the slow probes found it. It probably came from the fix of G17. It is open, and no fix has been tried.

## How it shows

The command retries while the node catches up. It then gets 409, which says wrongly that another reading has been saved since the upload began. Nothing is lost.

## Suspected cause

The command takes its count of deposits from the node before that has caught up.

## Tests

S3's probe `replacement_loses_the_context` stops at this refusal, so `.ci/rest` fails.
