# L31: A hung disk beside the policy stopped the saving of budgets

An independent tester of the curators' fixes found it. It came from [the partial fix of K41](K41-budget-is-granted-again.md), and was never released.

## How it shows

While writes beside `policy.toml` hung, a crash gave a whole budget back.

## Cause

One task wrote both copies in turn.

## Fix

Each copy has a task of its own. That costs nothing.

## Tests

The probe `hung_policy_disk_gives_the_budget_back`.
