# Q6: Two values match if both end in the same ratio in brackets

Found by an independent tester of searching. It is open.

## How it shows

A search with `tissue="urine (1:10)"` is `complete`, and has hits from a deposit of `plasma (1:10)`. `Q Exactive (NCE:28)` and `Orbitrap Fusion (NCE:28)` find each other too. The guide promises that such a value "matches only the same text".

## Cause

By reading, `is_term` in `context/src/vocabulary.rs` takes any `WORD:NUMBER` for an ontology's term. That becomes a key of its own, and one shared key is a match.

## Leads

A lab's nodes must agree on what a filter matches, also while they run different releases.

## Tests

`a_ratio_in_brackets_matches_other_values.py`.
