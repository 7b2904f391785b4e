# L22: `--after` a printed summary skipped what its filter had left out

Found by an independent tester of clients. 0.3.0 has it too.

## How it showed

After `search --where organism=human -o hits.tsv --json > first.json`, a search with `--after first.json` never searched a mouse deposit. It was complete, with no warning.

## Cause

The printed summary had no `options`, so it was a second way into [L12](L12-after-a-gateways-filtered-answer-skips.md).

## Fix

It has them now. The fix of L12 covers the summaries that 0.3.0 has printed.

## Tests

`after_the_commands_own_summary_skips.py`, and `test_the_printed_summary_has_the_options` in `python/tests/test_clients_alike.py`.
