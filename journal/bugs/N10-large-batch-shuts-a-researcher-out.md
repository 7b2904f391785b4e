# N10: One large batch shut a researcher out while a crowd lasted

The old probe `one_wide_search_locks_researcher_out` found it in the cure of [F1240](F1240-busy-labs-get-no-surge.md). No release has it.

## How it showed

After one open search, all 39 single spectra of a researcher were refused. Another researcher's were all answered.

## Cause

A batch is refused before it is read, so it counts as its researcher's last one. The light quota preferred small batches, and a crowd of those left no room for one that passed for full. Only a batch that is let in could correct that guess.

## Fix

After a full batch and ten seconds of refusals, a researcher's next batch counts as the smallest. That still held a sender of larger batches to one in ten seconds, until [N12](N12-larger-light-batches-starve.md) was fixed.

## Tests

`one_full_batch_does_not_shut_a_researcher_out_for_as_long_as_a_crowd_lasts`, and that probe.
