# F652: a site's probability in `PTM` is read as a mass

Found by a tester of the fix of [F643](F643-listed-deamidation-is-still-lost.md), which did not cause it. It came when `PTM` began to be read, for [F534](F534-msfragger-table-loses-deamidation.md). It is open.

## How it shows

`AN[Deamidated]…` beside `N2(0.75)` is saved as `AN[+0.75]…`, and searches return that. So is `AS[Phospho]…` as `AS[+80.1]…`, beside the percentage `S2(80.1)`.

`AS[Phospho]…` beside `S2(0.984)` is read as `AS[+0.984]…`. With a true precursor the check of the mass catches that, and the row is refused. 8bd944f did not read the column, and saved `N[Deamidated]` and `S[Phospho]`.

## Cause

`SiteList::recognise` takes the cell for Proteome Discoverer's list, whose brackets hold a modification. What is listed then replaces what the sequence has at that site. The check of the mass allows 4 Da.

## Why it is open

It was found when there was no time left to test a fix, and none was tried.

## Tests

`probes/site_probability_is_read_as_a_mass.py` is expected to fail.
