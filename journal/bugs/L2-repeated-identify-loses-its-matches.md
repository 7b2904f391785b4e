# L2: `identify`, repeated as it advised, lost the matches that it had found

Found by an independent tester of clients.

## How it showed

`identify run -o results --after results/summary.json --require-complete` found 200 matches in a new deposit while another lab was down. It exited with 3, and said that the same command asks again.
That command then said `complete`, and the 200 matches were gone. With `--as-of`, the lab that was down became `excluded`.

## Cause

The run overwrote the file that said what to search. The same words were then another search.

## Fix

`identify` refuses an `--after` or `--as-of` that is the `summary.json` of its own output, under any spelling. `search` had the same mistake, and refuses to overwrite the file of `--as-of`, or that of `--after` with `--require-complete`.
`search --after last.json -o last.json` stays, since it is a sound way to go on from round to round.

Keeping the first counts in the checkpoint was the other option. But the checkpoint is dropped whenever the gateways, the token or the version change, and the counts would go with it.

## Cost

A script that gave `identify` its own summary must give it a copy, or write to a new folder.

## Leads

`identify` starts afresh without a word if the list of gateways changes. It knows a changed file only by its length and its time of modification.

## Tests

`a_command_that_may_be_repeated_keeps_the_search_that_it_starts_from` in `crates/cli/tests/operating/obeyed_flags.rs`. The probe is `repeated_identify_loses_what_it_found.py`.
