# F1010: A leaf's region passes for the name of an allowed leaf

Found by somebody who did not write the healing tree, before its release. It leaked a lab's summary.

## How it shows

A lab has `allowed_leaves = ["leaf-0-0"]`. Another leaf starts with `region = "leaf-0-0"`. When the lab's own leaves stop, it dials that leaf and sends it its summary.
That needs no ill will, since a region that no file names is called after an aggregator.

## Cause

Each entry was compared both with the name, which is on a certificate, and with the region, which is the leaf's own word.

## Fix

A region is written `region:NAME`, and no name can have a colon. The same holds for a gateway's `allowed_aggregators`.

## Tests

`a_lab_dials_only_what_it_allows_and_shows_its_summary_only_where_its_file_says` demands that a region's bare name allows nothing. The scene above was staged on real processes before the fix.
