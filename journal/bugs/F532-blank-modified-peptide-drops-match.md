# F532: a blank `Modified Peptide` dropped a passing match without a word

Found by a tester of the clients.

## How it showed

A table had `Peptide`, and a `Modified Peptide` that was blank for unmodified ones, but no `Assigned Modifications`. Only the modified peptides were deposited
(`checks/probes/readers/blank_modified_peptide_drops_match.py`).

## Cause

The modified column was read in place of the plain one, and a row with a blank peptide was taken for a spectrum without a match.

## Fix

The plain peptide stands in for a blank modified one. The rule is in the corrected rulebook only.

## Tests

`the_plain_peptide_stands_in_for_a_blank_modified_one` in `formats/tests/formats/table_rows.rs`.

## Cost

None.
