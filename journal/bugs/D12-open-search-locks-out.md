# D12: one open search locked its researcher out

Found by the testers of 8bd944f.

## How it showed

This is the first of two faults of D12. While a gateway refused some batches, a researcher made one open search and then sent one spectrum a second. Nearly all were refused, for as long as the researcher kept asking.

## Cause

A batch is refused before it is read, so it counted as large as the researcher's latest admitted one. That was the open search, again and again.

## Fix

What that guess has beyond a full default batch now fades within seconds, and no batch counts as more than a full one of the dearest standard search.

## Tests

`one_open_search_does_not_weigh_on_a_researcher_whose_next_batches_are_refused`, and `checks/probes/floods/one_wide_search_locks_researcher_out.py`.

## Cost

Under a very deep cut, a researcher who sends dear searches gets somewhat more than before.

## Review

The test fails with the fix switched off. A batch of up to 200 default spectra counts exactly as before, so the usual floods are weighed as they were.
