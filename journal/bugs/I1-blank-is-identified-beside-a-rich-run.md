# I1, I2, K17: A blank was identified beside a rich run, and a swab's confident matches were wrong

Found by an independent tester of scientific use. K17 was known as F732, and is only partly fixed.

## How it showed

A blank of 20,000 foreign spectra had 10 identified matches when it was given with an ordinary run, 8 of them wrong, and no warning. With 25 true spectra added and searched alone, 8 of its 35 confident matches were wrong.
The probes are `blank_is_identified_beside_a_rich_run` and `swab_has_false_confident_matches`.

## Cause

One fixed margin made a match confident in a file of any size. The q-values and the warnings were counted only over the pool.

## Fix

[Each file's decoys set its least margin](../judging-each-file.md), in `least_confident_margin`. The command, Python and `POST /v1/q-values`, which the page uses, all get it with the q-values.
`follow` and the reader of `psms.pin` had the same fixed margin, and now call that function too. The summary and the report count each file, and each warning names its file.

`follow` judged each batch as it came, and a batch has too few decoys. It now judges all the hits that it remembers at the end of a round.

## Tests

`identify/tests/each_file.rs` has the rule. `python/tests/test_each_file.py` gives one blank to the command, Python, the page, `follow` and `deposit`. Each of those five failed without the fix.
In the probes the blank has no identified match, and the swab has 20 confident ones, all right.

## Cost

- A swab loses 15 to 28% of its true matches. Real runs lose none of 226, 178 and 4,424 right matches, and 1 of 212 at 0.5 Da.
- `follow` prints at the end of a round, and weighs the whole file again after each new deposit. That caused [Y2, Y4 and Y6](Y2-follow-prints-from-a-stale-round.md).
- One seed still has [3% wrong](../judging-each-file.md#where-it-falls-short).
