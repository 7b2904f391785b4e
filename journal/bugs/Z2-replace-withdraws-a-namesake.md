# Z2: `--replace` withdraws a library of the same name for one shared spectrum

Found by an independent tester of replacements. It came from the fix of [S7](S7-replace-replaces-nothing.md), and no release has it.

## How it shows

Two files named `library.mgf` share 1 of 50 spectra. `--replace` of the second withdraws the first, with no question.

## Cause

One exact spectrum and an equal name sufficed for any live deposit. By HTTP, all uploads without a name have the same one.

## Fix

The lab asks for the number. The rule and its cost are those of [Z1](Z1-replace-withdraws-another-run-of-the-file.md).

## Tests

Z1's test has the cases of a library too. The probe is `replace_withdraws_a_namesake_for_one_spectrum`.
