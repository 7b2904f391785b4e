# K26: A true match is left out of a deposit

It is the cost of the fixes of F642 and F835, as their developer and a tester recorded. The rest is [an inherent limit](../../docs/reference/inherent-limits.md).

| How it shows | Why it stays |
|---|---|
| The match of `rev_P2 kinase, albumin` is counted as a decoy, although a target shares it | `rev_P2 kinase, mitochondrial` has the same form, and is one decoy. `--protein-separator ,` says which is meant |
| 8 of 5,191 real matches are left out, and listed | They have fewer than [four ions](../dialects.md#the-check-of-ions), and to ask for fewer would make [K20](K20-row-is-saved-on-another-spectrum.md) worse. `--skip-ion-check` keeps them |

## What is fixed

In a run whose masses were 8 ppm too low, 32 of 253 matches were left out, since their `Delta Mass` was nearer to a deamidation than to an isotope step. The run's median error is now taken off first, if ten rows show it.
So a deamidation no longer passes in a run whose masses are too high, either. `a_delta_mass_is_judged_by_its_runs_bias_and_is_never_two_isotopes_down` tests both.

## Tests

`true_matches_are_left_out.py` is expected to fail for the first row. The second has no failing test, since we do not know that those eight labels are true. `real_matches.rs` counts them.

## Leads

An mzML of negative ions is searched without a word.
