# RE1: `not_detected` is said of a protein that the labs hold only at another charge

It is open. Found while US7 was fixed.

## How it shows

The labs hold a protein's peptides only at charge 5, and a sample has them at charge 2. No search could match them, but the row is `not_detected`.

## Cause

A look-up counts a form at any charge (`LabCount`), so `Reach::could_match` cannot ask for one.

## Proposed fix

Let a lab give each form's charges, under a new level. Count a holding only at a charge that the file's confident peptides of that length have.

## Tests

[`protein_held_at_another_charge_is_not_detected`](../../checks/probes/identification/protein_held_at_another_charge_is_not_detected.py) is expected to fail.
