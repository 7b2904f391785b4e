# C10: one curator stopped all deposits, and one invitation all joins

Found by the testers of 8bd944f.

## How it showed

One curator's 32 trickling uploads got every other deposit refused (`checks/probes/floods/one_curator_shuts_out_all_deposits.py`). The holder of any invitation could keep all labs from joining,
long after having gone (`checks/probes/access/revoked_guest_stops_the_registrar.py`).

## Cause

A node's 32 places for uploads went to whoever came first. The registrar queued calls without bound behind its one lock for joins, and a call outlives its connection.

## Fix

Each curator has two places of their own beside 30 shared ones, so no upload has to be broken off for another (`curators/upload_places.rs`).
The registrar takes two calls of one certificate at a time, for joins and renewals alike (`admin/src/calls_under_way.rs`).

## Tests

`a_curator_who_takes_all_that_they_can_leaves_places_for_another` and `one_certificate_cannot_queue_more_than_two_calls_ahead_of_another`, in those files.

## Cost

A node may have two more uploads for each curator after the first. A third request with one invitation at the same time is told to try again.

## Review

Both tests fail when their bound is switched off: one certificate then queues 100 calls, and a second curator gets no place. Both probes pass. A place is held until the deposit is saved, even if its client hangs up.
