# L12: `--after` a gateway's own filtered answer skipped deposits

An independent tester of the clients found it. It is what [the fix of L4](L4-after-skips-deposits.md) left, and 0.3.0 has it too.

## How it shows

Given a gateway's own answer to a search with `where`, `--after` skips what that filter left out, with no warning.

## Cause

`has_searched_all_that_matches` takes a file with no `options` for one with no filter.

## Fix

A file with an era and no `options` may have had any filter, so `--after` searches all deposits and says why. Bare counts are still taken on trust.
That costs a whole search for a gateway's answer that had no filter. Its `deposits` cannot tell: they are absent if a filter found nothing.

## Tests

The probe `after_a_gateways_filtered_answer_skips`.
