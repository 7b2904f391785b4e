# L12: `--after` a gateway's own filtered answer skips deposits

An independent tester of the clients found it. It is what [the fix of L4](L4-after-skips-deposits.md) left, and 0.3.0 has it too. It is open.

## How it shows

Given a gateway's own answer to a search with `where`, `--after` skips what that filter left out, with no warning.

## Cause

`has_searched_all_that_matches` takes a file with no `options` for one with no filter.

## Tests

The probe `after_a_gateways_filtered_answer_skips` is expected to fail, and its control to pass.
