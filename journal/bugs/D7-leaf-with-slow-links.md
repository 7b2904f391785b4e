# D7: a leaf with slow links to its labs was never avoided

## How it showed

The way between one leaf and its labs was congested. Gateways refused 84 to 89% of a light load, while every lab's second leaf was idle.

## Cause

A leaf was avoided only if its own pongs were late.

## Fix

While most of its labs are far behind, a leaf now pings them more often, and reports how late their pongs are. That counts as the leaf's own lateness.
If a second leaf of the region is found as late, the fault lies with the labs, and the links of both are ignored for a minute.

## Tests

`a_leaf_whose_links_to_its_labs_are_congested_is_avoided` failed before. The probe is `probes/slow_leaf_is_never_avoided.py`.

## Cost

The leaf is tried again after 5, 20, 80 and then every 120 s, and each try can spoil two seconds of batches while the congestion lasts.
Two leaves of one region that are congested at once are not avoided. Thin labs that are all short of CPU look the same, and are moved to the twin and back once a minute.
