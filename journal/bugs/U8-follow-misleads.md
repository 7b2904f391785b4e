# U8, U18: `follow` printed a match that was ruled out, or succeeded when it was stopped

Found by independent testers of clients.

| Id | How it shows | Cause, in `cli/src/commands/follow` |
|---|---|---|
| U8 | A rival at one lab keeps a match from being confident. That lab is down, and another withdraws the hit of another spectrum of the batch. `follow` then prints the match | `mod.rs` drops all remembered hits of the batch, also those of labs that the new search cannot reach |
| U18 | `follow --once` gets SIGTERM or Ctrl-C before any lab has answered. It exits with 0 and prints nothing, just as a complete round without a match does | `mod.rs` takes a signal for a good end, also with `--once` |

## Fix

When a batch starts again, its hits are kept as rivals. A lab's rivals go when it answers that batch, leaves, is suspended or blocks the researcher. They are never printed.
They are kept apart from the hits, since a rival that pushed a hit out of the top ten and then went would leave that list short.
Printing nothing of the batch until every lab is back was rejected, because one lab that is down would hide all matches of 100 spectra.

A signal ends `--once` with status 3 and a message. A standing `follow` still exits with 0. The state has a new field, and older states open as they are.

## What is left

Only the best ten peptides of a spectrum are remembered, each at its best lab. If that hit is withdrawn, the same peptide at a lab that is down is not known as a rival.
By reading, `follow --fasta` prints a form twice if the file has both the I and the L spelling of a peptide.

## Tests

`follow_forgets_the_rivals_of_a_lab_that_is_down.py` and `follow_once_succeeds_when_it_is_stopped.py`.
