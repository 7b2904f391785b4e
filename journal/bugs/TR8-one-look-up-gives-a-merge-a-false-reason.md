# TR8: With one look-up for a whole merge, a sample of another chemistry gets a false `other_forms`

Found at 952be189 by the tester of that commit's fixes.

## How it shows, and why

- **Promise.** studies.md: a merge "writes what one run of all their files would have written", and "To look the proteins up only once", give the flag to one run.
- **It takes** that recipe, and samples whose chemistry differs from that run's.
- **What happens.** The labs hold the virus both plain and with TMT. The joint run calls the TMT sample `not_detected`. The merge says `not_searchable`, `other_forms`, which tells the reader that no lab holds a TMT form. It errs on the safe side.
- **0.5.0** has neither forms nor this reason.
- **Cause.** `find_holdings` in `crates/client/src/identification/holdings.rs` saves only the holdings that its own files need. `judge_samples` takes them for all that the labs hold.

## Fix

A look-up saves each form that it finds, and the proteins of which it has asked for every peptide. Only those can have `other_forms` or `other_enzyme`. Any other has `needs --look-up-proteins`.

## Tests

- [`one_look_up_gives_a_merge_a_false_reason`](../../checks/probes/identification/one_look_up_gives_a_merge_a_false_reason.py)
- `test_a_merge_says_what_is_held_only_of_a_protein_that_was_looked_up_in_full` in `python/tests/test_negative_results.py`

## Cost

`mergeable.jsonl.gz` has an entry for each form that was found, where it had about one for each protein.
