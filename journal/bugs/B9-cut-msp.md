# B9: an MSP file that was cut between two peak lines was deposited

Found by the testers of 8bd944f.

## How it showed

Its last spectrum was saved with some of its peaks (`checks/probes/readers/cut_msp_is_deposited.py`). With `--fixed-modification` there was not even a warning
(`checks/probes/readers/fixed_modification_hides_cut_file.py`).

## Cause

Published excerpts end that way, so the reader only warned. A command that rewrites a file showed the lab's warnings, which are about the rewritten file.

## Fix

An MSP entry that has fewer peaks than it announces, and runs to the end of the file without a blank line, is a faulty library entry. `inspect` still counts it, and `search`
takes it with a warning. `deposit` and `lab watch` now show the warnings of the file that they rewrote, also with `--identifications`. Old deposits can be restored, as [B5](B5-zeroed-blocks.md) describes.

## Tests

`an_msp_entry_that_ends_short_with_its_file_is_counted_but_not_deposited` and `a_file_that_is_rewritten_keeps_its_warnings`.

Three tests required the bug. `a_wrong_peak_count_is_a_warning` and `one_library_reads_alike_from_msp_and_mzspeclib` read such a last entry, and now close it with a blank line.
`every_file_gives_its_count_and_only_its_known_problems` now expects one problem in `nist_cho_hcd_head.msp`, whose last entry has 213 of its 402 peaks.

## Cost

Such an excerpt needs `--skip-invalid`.

## Review

A cut inside the very last intensity still turned 7000 into 70, in MSP, sptxt and mzSpecLib, if the peaks have no annotations. Such a file is the same as a whole one without a final
line break. So that entry is now faulty for a deposit, with the advice to add the line break, and a search warns of it
(`an_entry_whose_last_number_may_be_cut_is_searched_with_a_warning_but_not_deposited`). Every real library that we have ends in a line break.

The three changed tests were checked. Each took a file that may be cut for a whole one, and each still asserts all that it did.
