# J31: A filter for `malaria` missed `malaria (ICD10CM:B54)`

An independent tester of the readers' fixes found it. It came from [the fix of Q6](Q6-ratio-in-brackets-matches-other-values.md), and was never released.

## How it shows

A value whose term is of an ontology that we do not list was no longer found by its name, in a `complete` answer.

## Cause

One test decided both whether the bracket matches by itself, and whether the name before it counts.

## Fix

A deposit's value is also found by the name before any bracket in the shape of a term. At first any bracket with a colon counted, which caused [X36](X36-remark-in-brackets-is-dropped.md). A filter's value is not widened so. It costs nothing.

## Tests

The probe `unlisted_term_hides_its_name`.
