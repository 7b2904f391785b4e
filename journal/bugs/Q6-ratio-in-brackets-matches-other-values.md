# Q6: Two values matched if both ended in the same ratio in brackets

Found by an independent tester of searching.

## How it showed

A filter for `urine (1:10)` had hits from `plasma (1:10)`. `Q Exactive (NCE:28)` found `Orbitrap Fusion (NCE:28)`.

## Cause

`is_term` took any `WORD:NUMBER` for an ontology's term, and one shared term is a match.

## Fix

A term has the prefix of a listed ontology, or an id of seven digits, as the OBO Foundry's have. Demanding letters before the colon would not have cured `NCE:28`.

## Tests

The probe `a_ratio_in_brackets_matches_other_values` fails without the fix. The crate's test is `values_that_only_look_alike_do_not`.

## Cost

A filter with any other term in brackets now matches only its whole text. A node of 0.3.0 keeps the old rule, so while a lab runs both releases, its answer to such a filter depends on the node.
