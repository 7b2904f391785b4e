# F1342: a budget that ends among the variants costs the first search again

Found by somebody who did not write [the search for variants](../variants.md).

## How it shows

One of several labs' budgets ends during the second search of `identify --variants`. The command reports that as partial, and deletes its checkpoint.
On the next day it pays for the first search again, and the budget ends at the same place.

## Cause

Only `--require-complete`, or a second search that no lab answered, kept the checkpoint.

## Fix

It also stays if the second search lacks a lab that the first had, and the command says so. The second search has no checkpoint of its own, so it must fit one day's budget.

## Tests

`a_budget_that_ends_among_the_variants_does_not_cost_the_first_search_again` in `cli/tests/federation/variants.rs`.
