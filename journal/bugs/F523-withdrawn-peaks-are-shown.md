# F523: a gateway that was cut off from the directory showed the peaks of a withdrawn deposit

Found by a tester of the core.

## How it showed

A gateway and one node of a lab of three were cut off from the directory, and that node missed a withdrawal. When it answered in place of its peers, 12 of 12 requests to `/v1/peaks` got the withdrawn peaks, over 11 s later. That is against REM-2 and REM-4.

## Cause

The gateway went by its old view, and a lab need not vouch for a fetch of peaks as it must for a search.

## Fix

Each request for peaks waits for a read of the directory that began after it came, and is checked against that. If there is none within 3 s, it gets a 503. No clock can make it succeed wrongly.

## Tests

`only_a_later_read_renews_the_view_and_it_is_awaited_although_a_glance_has_failed` in `node` has the wait, and `checks/probes/removals/withdrawn_peaks_are_shown.py` the refusal.

## Cost

Peaks take one more round trip, to the directory. A gateway that cannot read the directory shows none, although it goes on searching.
