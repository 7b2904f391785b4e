# H6: `deposit --replace --disease ""` published the disease again

Found by an independent tester of the core.

## How it showed

The command exited with 0, and the new deposit had the disease of the old one.

## Cause

The command dropped empty fields, and the lab took an empty context for none, so the replacement inherited everything.

## Fix

The command sends empty fields, and the lab leaves them out of what is inherited. It saves the result even if nothing is left, so that an old script cannot give the field again.
Inheriting nothing was the other option, but that would lose the tissue of a curator who spoke only of the disease.

A deposit that exists already keeps its context, and a lab of 0.3.0 ignores empty fields. So the command also reads the receipt. If that has an emptied field, it warns, and names the command that removes it.

## Cost

None is known. The lab must be upgraded for the field to be left out.

## Tests

`a_replacement_inherits_no_field_that_is_given_empty` in `crates/cli/tests/operating/obeyed_flags.rs`. The probe is `replace_ignores_an_emptied_field.py`.
