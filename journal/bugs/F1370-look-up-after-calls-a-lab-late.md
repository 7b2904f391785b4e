# F1370: A look-up with `after` called a lab late that had nothing new

Found by the first run of the promise check with look-ups of sequences. No count was wrong.

## How it shows

`POST /v1/peptides` with `after` listed healthy labs as `deadline`, a tenth of a second after it was sent. Each had no deposit beyond its count in `after`, and either blocked some researcher or had to vouch.
That is the usual state of a lab in a round of `follow --fasta`. On seed 137002 it happened 30 times in 100 s.

## Cause

Such a lab is asked although there is nothing to count, since it may decline. Its leaf sends the request without an entry, so that nothing is charged.
A job takes its time limit from its entries. With none, the time was over at once, and the count stopped at its first segment. A search without entries never looks at the clock, so only look-ups failed.

## Fix

A look-up without an entry counts nothing, and is covered. If the lab has moved its pin meanwhile, the leaf already has it asked again.

## Test

`a_look_up_without_an_entry_is_covered`, which was seen to fail, and the check's stream `sequences`.
