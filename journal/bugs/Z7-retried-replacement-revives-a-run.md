# Z7: A `--replace` with another table that was still retrying revived a withdrawn run

Found by an independent tester of replacements. 0.3.0 has it.

## How it shows

A bare `--replace` with a corrected table is retrying at a node that is down. The run is withdrawn at another node. The retry then saves it as a new deposit, with a warning that nothing was replaced.

## Cause

The corrected table gives other sources, and the spectra are erased, so the files count as new. A curator who withdraws a run and then sends its correction made the very same request, and must succeed.

## Fix

The command [names the withdrawals that it has seen](U1-watch-revives-a-withdrawn-run.md). It asks for them once, when it begins. If no node answers within 3 s, it has seen none.
Files that replace nothing get 409 if the lab has any other, and the message says to look and repeat the command.

We first thought that this had no cure, since the command has reached no node when it begins. But having seen nothing is an answer too.

## Tests

`an_upload_overrules_no_withdrawal_that_it_has_not_seen` in `cli/tests/custody/racing_copies.rs`, and the probe `retried_replacement_revives_a_withdrawn_run`.

## Cost

A bare `--replace` makes one more request. With new files it can be refused for the withdrawal of another run, and must then be repeated. It needs both the command and the lab to be upgraded.
