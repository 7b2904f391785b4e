# G35: A late write puts the directory's copy of a context back under a lost key

The lab's simulation found it among 800,000 new schedules (seeds 41019953, 41091080, 41122500 and 41123243 of `no_confirmed_context_is_undone_or_lost`). It is open, no fix has been tried, and it has not been shown on real processes.

## How it shows

A node sends a context to the directory, and stops. It starts with a new key, and seals its contexts anew. Only then does the first request arrive, and the directory's copy is under the old key again.
The lab still has the context, and seals it anew at its next start. It is lost only if the lab's disks are lost before that.

## Cause

The directory takes a copy of the same version in place of the one that it has, since that is how a context is sealed anew. It cannot tell which of two keys is the later.

## Tests

`a_context_stays_under_the_new_key` is expected to fail.
