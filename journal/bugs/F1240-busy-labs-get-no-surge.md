# F1240: A load that needs much of the mesh still gets 429 for long after a fault

It is open. It is what the surge has left of [F1030](F1030-load-that-begins-with-a-fault-passes-for-a-flood.md), and a regression from 0.2.0. No answer is wrong.
Somebody who did not write the surge found it, by asking why its test gives the healed labs twenty times the capacity that they need.

## How it shows

In simulation, 24 large labs on one machine have a speed of 0.03 for 6 s, just as a heavy researcher begins to send 60 batches a second. Then they get their own speed back.
Without the fault, every batch is good at each speed below. At 0.2 the mesh is full. All is seed 1, and none of it was staged on real processes.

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

## Cause

A surge fails once the labs are 20 points busier than usual, and a second one needs them half as busy as in the first. So the quota is back at its old pace, a fifth more each second.
[An easing in place of the surge](../easing-a-quota.md) ends the refusals within about 6 s, but fails other tests. That mark is what protects people in a real flood ([the journal](../surging-quota.md#what-was-tried)).

## Test

`a_load_that_began_with_a_fault_is_not_refused_by_labs_with_less_to_spare` is expected to fail. It first shows that the same labs bear the load without the fault.
So is `a_load_that_began_during_a_fault_is_let_in_by_labs_with_nothing_to_spare`, which has the limits of 0.2.0.

## On real processes

[The promise check](../promise-check.md#on-c64056a8) then had spells of 429 after faults, at a quarter of the mesh's limit, on seeds 122112 and 122113. They may be this bug, which would then need less load than we thought.
[The last check](../last-check-0.3.md#the-promise-check) had such spells on two of four seeds. In one, refusals went on for over 30 s after the fault.

## On real processes, and a trial cure

`checks/probes/overload/busy_labs_are_refused_after_a_fault.py` is expected to fail, and its control to pass. It passes with 0.2.0, whose last refusal comes after 3.5 s.

A gateway begins to limit at one delay, and then holds a stricter one. So a load that is borne before a fault is refused after it.
A trial quota limited the work in flight, grew in every calm, and held to one mark. With it, the probe's last refusal came after 3.0 s, and the tests of F205 and F1033 passed.
It is not merged: a light crowd on thin links then got partial answers in place of some refusals, and the promise check has not run on it.
