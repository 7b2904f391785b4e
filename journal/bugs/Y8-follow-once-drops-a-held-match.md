# Y8: `follow --once` exited with 0 and lacked a match that the mesh still held

Found by an independent tester of the last fixes. It came from [the fix of Y2](Y2-follow-prints-from-a-stale-round.md), and was never released.

## How it showed

Two deposits held a peptide, and the first was withdrawn during the round. Nothing was printed, and the exit code was 0. Only a further run printed the match.
The probe is `follow_once_drops_a_match_that_is_still_held`.

## Cause

The fix of Y2 leaves out a hit that has gone, and relies on the next round to search its batch anew. With `--once` there was no next round.

## Fix

If a remembered hit has gone by the end of a complete round, with its deposit or with its lab, `--once` makes another round. If that happens in three rounds, it says so and exits with 3.

## Tests

`test_follow_once_prints_the_match_that_a_withdrawn_one_had_hidden` in `python/tests/test_each_file.py` failed without the fix. A lab that leaves and the limit of three rounds have no test.

## Cost

A batch that has lost a hit is searched again at once, and spends the budget that the next run would have spent.
