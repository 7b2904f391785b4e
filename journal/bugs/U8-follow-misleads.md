# U8, U18: `follow` prints a match that is ruled out, or succeeds when it is stopped

Found by independent testers of clients. They are open.

| Id | How it shows | Cause, by reading `cli/src/commands/follow` |
|---|---|---|
| U8 | A rival at one lab keeps a match from being confident. That lab is down, and another withdraws the hit of another spectrum of the batch. `follow` then prints the match | `mod.rs` drops all remembered hits of the batch, also those of labs that the new search cannot reach |
| U18 | `follow --once` gets SIGTERM or Ctrl-C before any lab has answered. It exits with 0 and prints nothing, just as a complete round without a match does | `mod.rs` takes a signal for a good end, also with `--once` |

## Leads

By reading, `follow --fasta` prints a form twice if the file has both the I and the L spelling of a peptide.

## Tests

`follow_forgets_the_rivals_of_a_lab_that_is_down.py` and `follow_once_succeeds_when_it_is_stopped.py`.
