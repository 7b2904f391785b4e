# F1240: A load that needs much of the mesh still gets 429 for long after a fault

It is fixed for steady loads, and [N14](N14-load-in-bursts-is-refused-after-a-fault.md) is what is left. It was what the surge had left of [F1030](F1030-load-that-begins-with-a-fault-passes-for-a-flood.md), and a regression from 0.2.0. No answer is wrong.
Somebody who did not write the surge found it, by asking why its test gives the healed labs twenty times the capacity that they need.

## How it showed

In simulation, 24 large labs on one machine have a speed of 0.03 for 6 s, just as a heavy researcher begins to send 60 batches a second. Then they get their own speed back.
Without the fault, every batch is good at each speed below. At 0.2 the mesh is full. All is seed 1.

| Speed after the fault | Refused from 5 to 9 s after it | The last refusal | Refused with the code of 0.2.0 |
|---|---|---|---|
| 0.5 | None | Within 5 s | None |
| 0.4 | None | Within 5 s | Not run |
| 0.35 | 4% | 10 s | Not run |
| 0.3 | 92% | 16 s | None |
| 0.25 | 92% | 17 s | Not run |

The stand-in of `overload/tests/quota.rs` is busy in proportion to its load, and meets the edge sooner. Its labs served 2, 10 or 30% of the load during the fault.

| Capacity afterwards, in times the load | 1 | 2 | 4 | 5 | 10 | 15 | 20 |
|---|---|---|---|---|---|---|---|
| The last refusal, at worst | 16.6 s | 16.3 s | 14.4 s | 4.9 s | 4.1 s | 4.0 s | 4.0 s |

[The promise check](../last-check-0.3.md#the-promise-check) had such spells of 429 on two of four seeds, once for over 30 s.

## Cause

A gateway began to limit at one delay, and then held a stricter one. So a load that was borne before a fault was refused after it. A surge made up for that only where the labs had much to spare.

## Fix

The surge and the gateway's cut gave way to [a quota of work in flight](../quota-of-work-in-flight.md). That page has what failed, and the cost.

## Tests

`a_load_that_began_with_a_fault_is_not_refused_by_labs_with_less_to_spare`, `a_load_that_began_during_a_fault_is_let_in_by_labs_with_nothing_to_spare` and `checks/probes/overload/busy_labs_are_refused_after_a_fault.py` failed before.
`five_seconds_after_any_fault_a_load_is_refused_no_more_than_without_it` keeps the rule for five faults, and six light and six heavy loads up to the limit.
