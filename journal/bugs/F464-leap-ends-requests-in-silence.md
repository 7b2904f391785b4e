# F464: a leaf whose clock leapt by about the deadline ended its requests in silence

Found by a tester of the fix of [F383](F383-slipped-leaf-costs-healthy-labs.md).

## How it showed

A leaf's clock leapt by 1 s twelve times, under 100 batches a second with a deadline of 1 s. Eight batches lacked its labs as `deadline`, though its twin was sound.
Leaps of 2 s cost nothing. `checks/probes/deadlines/leap_ends_requests_in_silence.py` shows it.

## Cause

A node told its parent of an expired request only if it found it expired for over 0.1 s. A leap that ended a request by less, or left it too
little time for its labs, looked like an ordinary end. The parent then waited for the rest of its own time and never asked the twin.

## Fix

The sign of a leap is now the gap itself. An aggregator at work reads its clock at least every 50 ms, for its heartbeats. After a gap of over 0.1 s
it marks the requests that it holds, and tells its parent whenever one of those expires.

## Tests

`a_leaf_whose_clock_leaps_by_about_a_budget_tells_its_parent_too` in `search/tests/search/early_deadline.rs` fails without the fix.

## Cost

A node that was paused for over 0.1 s sends a short reply for each request that it held then and that later expires or is cancelled.
A leap of under 0.1 s goes unnoticed, and takes that much from the time of the requests that are under way.
