# U40: Another flag publishes the very file that was withdrawn

An independent tester of the clients found it in 0.3.0.

## How it showed

A library is deposited and withdrawn. Later `deposit *.mgf` refuses a new file, and advises `--fixed-modification`. With that flag, the withdrawn library is searched again and each live one is doubled, with no question.

## Cause

The command rewrites a library under such a flag. The lab then saw only the digests of the sources and of the rewritten bytes, and never that of the file, which is what it had barred.

## Fix

The command sends the file's own digest too, and the lab takes a withdrawn deposit's file only with `--replace=NUMBER`. [U41](U41-grown-table-revives-a-withdrawn-run.md) has the rule, the attempt that failed, and the cost. A library that was deposited as it is, with no such flag, is known so at every level.

## Tests

`a_withdrawn_library_comes_back_only_by_its_number_whatever_the_flags`, `a_library_that_was_withdrawn_without_a_number_comes_back_only_if_it_is_changed`, and the probe `flag_revives_a_withdrawn_file`.
