# Y8: `follow --once` exits with 0 and lacks a match that the mesh still holds

Found by an independent tester of the last fixes. It came from [the fix of Y2](Y2-follow-prints-from-a-stale-round.md), and is not in 0.3.0. It is open.

## How it showed

Two deposits held a peptide, and the first was withdrawn during the round. Nothing was printed, and the exit code was 0. Only a further run printed the match.
The probe is `follow_once_drops_a_match_that_is_still_held`.

## Cause

The fix of Y2 leaves out a hit that has gone, and relies on the next round to search its batch anew. With `--once` there was no next round.
