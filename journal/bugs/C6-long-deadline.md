# C6: a long deadline escaped the control of overload

## How it showed

One researcher sent standard searches with a `deadline_ms` of 60,000 to a busy lab. The others lost that lab in 66 to 100% of their batches.

## Cause

A delay is a share of the request's own time, so such work could queue for many seconds before any cut began. It queued on the lab's link and in its threads, in front of everybody else's.

## Fix

Such work may still queue, but at the leaf (`overload/holding.rs`). The leaf lets out a window of it, which grows while the lab answers within 50 ms and shrinks otherwise.
A queue that stands is served by priority, so that all labs give up the same batches. The gateway marks the batch, because a second try has little time left and would pass for a usual one.

## Tests

`crates/search/tests/overload/long_deadlines.rs` has a slow link and a slow machine. `a_researcher_with_a_long_deadline_may_queue_for_longer` is unchanged.
The probe is `probes/long_deadline_starves_others.py`.

## Cost

A search with a deadline over a second gets less of a lab that others keep busy. With a deadline over 3 s its own queue makes no gateway refuse, so what is too much waits out its deadline and is partial.
In simulation, a flood of twice the peak with a deadline of 6 s still cost the others 7% of their batches on one machine, while it got almost nothing itself.
The search protocol has a new version, and [one new limit](../../docs/reference/limits.md#long-deadlines).
