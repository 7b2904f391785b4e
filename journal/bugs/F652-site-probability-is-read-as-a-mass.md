# F652: a site's probability in `PTM` is read as a mass

Found by a tester of the fix of [F643](F643-listed-deamidation-is-still-lost.md), which did not cause it. It came when `PTM` began to be read, for [F534](F534-msfragger-table-loses-deamidation.md).

## How it shows

`AN[Deamidated]…` beside `N2(0.75)` is saved as `AN[+0.75]…`, and searches return that. So is `AS[Phospho]…` as `AS[+80.1]…`, beside the percentage `S2(80.1)`.

`AS[Phospho]…` beside `S2(0.984)` is read as `AS[+0.984]…`. With a true precursor the check of the mass catches that, and the row is refused. 8bd944f did not read the column, and saved `N[Deamidated]` and `S[Phospho]`.

## Cause

`SiteList::recognise` takes the cell for Proteome Discoverer's list, whose brackets hold a modification. What is listed then replaces what the sequence has at that site. The check of the mass allows 4 Da.

## The fix

`PTM` is no longer read, unless `--column` says so. Proteome Discoverer's notation takes names only. In any other list, a mass that Unimod does not know makes the row faulty if it would replace a name.

## Tests

`checks/probes/readers/site_probability_is_read_as_a_mass.py`, which fails with 0.2.0, and `a_number_in_a_list_does_not_replace_a_name`.
