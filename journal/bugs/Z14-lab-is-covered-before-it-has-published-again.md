# Z14: After a restore, a lab was covered without a deposit that it had yet to publish again

The lab's simulation found it, when other fixes had changed its schedules.

## How it shows

A deposit is published, a gateway sees it, and the directory is restored before the lab hears the reply. The lab gives the record back, but cannot publish it, since a peer's disk is full. The gateway covers the lab without a deposit that it has given hits from. The deposit has no receipt.

## Cause

The directory compared what the gateway had seen with the lab's records, and not with the published ones.

## Fix

It gives no verdict until the lab has published as many. That costs coverage: the lab is `unproven` at that gateway meanwhile.

## Test

Seeds 588 and 630 of `gateways_cover_no_lab_that_has_lost_what_they_have_seen` failed without the fix. It was not staged on real processes.
