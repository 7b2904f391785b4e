# F105: a date in a run's name was taken for the scan

Found by a developer or a reviewer of the fixes; we did not note which.

## How it showed

Comet and Percolator call scan 17 of the run `2024.05.05.HeLa` `2024.05.05.HeLa_17_2_1`. Every such row was looked for at scan 5, and its peptide was put on that spectrum
if the mass allowed it. Percolator's results always had this fault. A PIN had it since [B8](B8-row-counter-in-a-pin.md), which trusts an id over `ScanNr`.

## Cause

Two equal numbers between dots were read as in `run.17.17.2`, wherever in the id they stood.

## Fix

An id that ends as Percolator's do has its scan there.

## Tests

`a_date_in_the_name_of_a_run_is_not_taken_for_a_scan` in `dated_titles.rs`.

## Cost

A run that was paired wrongly keeps its deposit. Withdraw that, and deposit the run again ([F196](F196-rewritten-deposit-is-not-restored.md)).

## Review

The date was still taken for the scan in any title that is no id of Percolator's, such as `2024.05.05.HeLa.17.19.2` or `2024.05.05.HeLa_17`. The row of scan 5 was then put on that spectrum.
The fix had also made a new mistake: it read the end of a whole title, so `a.5.5.2 well_12_2_1` became scan 12.

Now two equal numbers count only where a charge or nothing follows them, and what follows a space cannot overrule a pair with its charge. `a_date_in_a_title_is_not_taken_for_a_scan` and
`the_scan_in_a_dotted_title_is_found_whatever_follows_it` failed before.

A second review found the date still taken before a space or a short number, as in `2024.05.05 HeLa spectrum 17` and `2024.05.05.17.19.2`. Now `05.05` after a year is never a scan, and nor is `11.11` after a year and before nothing
(`a_date_is_no_scan_even_before_a_space_a_number_or_the_end`). `HeLa_2024.11.11.2` cannot be told from scan 11 of the run `HeLa_2024`.

A third review tried thirteen small runs with the command. It found five more forms of a date that are taken for the scan: [F210](F210-other-dates-taken-for-a-scan.md).
Its fix has replaced these special cases, and their tests.
