# TR6: A merge with a folder of 0.5.0 turns a positive sample's `not_searchable` into `not_detected`

Found at 952be189 by the tester of that commit's fixes.

## How it shows, and why

- **Promise.** studies.md: `not_detected` needs a form "that the file could have", and a merge "writes what one run of all their files would have written".
- **It takes** plain use: a study that began before the upgrade, and a protein that the labs hold only in another form.
- **What happens.** The new run rightly says `not_searchable`, `other_forms`. Merged with another sample's folder of 0.5.0, the same row is `not_detected`. So one old folder brings US7 back for every file. Nothing warns today. Once the version has risen, only the general warning about different releases will.
- **0.5.0** says `not_detected` in any case (US7).
- **Cause.** 0.5.0 saved no form, and `Reach::could_match` in `crates/client/src/identification/reach.rs` lets a holding without one match every file.

## Fix

A holding without a form proves nothing. Its protein has the reason `needs --look-up-proteins`, unless a later run in the merge has looked it up.

## Tests

- [`merge_of_050_calls_an_unmatchable_protein_not_detected`](../../checks/probes/identification/merge_of_050_calls_an_unmatchable_protein_not_detected.py)
- `test_the_results_that_a_release_has_saved_can_be_merged` in `python/tests/test_study.py`

## Cost

A merge of folders of 0.5.0 alone no longer has `not_detected` for a protein that no hit is of. One new run with `--look-up-proteins` brings that back.
