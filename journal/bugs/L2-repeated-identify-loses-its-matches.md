# L2: `identify`, repeated as it advises, loses the matches that it had found

Found by an independent tester of clients. It is open.

## How it shows

`identify run -o results --after results/summary.json --require-complete` finds 200 matches in a new deposit while another lab is down. It exits with 3, and says that the same command asks again.
That command then exits with 0, says `complete`, and the 200 matches are gone from the folder. With `--as-of`, the lab that was down becomes `excluded` with no warning, and the original record is overwritten.

## Cause

By reading, `cli/src/commands/identify/mod.rs` overwrites the file that it read, although the run is unfinished. The options then differ, so the checkpoint is dropped in silence.

## Leads

`identify` also starts afresh without a word if the list of gateways changes. It knows a changed file only by its length and its time of modification.

## Tests

`repeated_identify_loses_what_it_found.py`. It also passes if such a pair of flags is refused.
