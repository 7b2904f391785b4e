# F835: An open search's deamidation passes for an isotope peak

## How it showed

We wrote a row of FragPipe's `psm.tsv` with a `Delta Mass` of 0.984, `Deamidation` in `Observed Modifications`, and no assigned modification. It was saved as the unmodified peptide, without a word. Release 0.2.0 did that too.

## Cause

In an open search the calculated mass lacks the shift, so it agrees with the unmodified peptide. A precursor within 4 Da passes for an isotope peak, and the unshifted half of the ions is enough.

## Why it is open

`Delta Mass` cannot decide, since a deamidation and an isotope step are 0.019 Da apart. A cell in `Observed Modifications` could make the row prove its mass, as other unread cells do. But that column also names isotope peaks,
and `--column modifications=none` would drop `Assigned Modifications` with it. We had no real table of an open search to try a rule on.

## Probe

`open_searchs_deamidation_passes_for_an_isotope`.
