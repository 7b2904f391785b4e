# TL1: A far researcher gets an answer that covers no lab

The tester of the fixes at the system's limits found it.

## How it shows

- **Promise.** The contract: a good batch "covers every healthy lab, and arrives within 1 s". Section 11 allows a refusal of an answer that could not be written in time, and this one could.
- **It takes** no fault. A researcher 200 ms away sends a full batch of 143 KB on a new connection, without gzip, as `curl` does.
- **What happens.** With `min_score` 0.7, all four batches got 200 after 0.87 s, with 4 KB and every lab missing as `deadline`. At 120 ms both labs are covered. With gzip both ways they are too, for a body of 54 KB.
- **0.5.0** does not have it. It covers both labs, also after 0.87 s.

## Cause

`Deadline::cut_off` (`crates/node/src/gateway/deadline.rs`) adds the slow start of the longest answer that the batch could have, up to half of the deadline, counted from the request's first byte.
The request's own slow start takes 600 ms, so the cut-off has passed before the body is whole, and no lab gets any time. `ask_labs` checks only `last_start(0)`.

## Fix

However wide the margin is, labs get half of the time that is left when they are asked, as long as that leaves the usual time for making the answer (`Deadline::cut_off_from`).
A batch whose labs would get no time is refused with 503. The same rule covers the margins for a lag and for a long answer.

## Tests

The probe [`far_researcher_gets_an_answer_without_labs`](../../checks/probes/deadlines/far_researcher_gets_an_answer_without_labs.py), and `the_labs_of_a_body_that_came_slowly_get_half_of_what_is_left_or_it_is_refused` in `crates/node/src/gateway/deadline.rs`.

## Cost

A batch whose body came slowly, and whose answer then is long, is refused with `fits`, where it got an empty answer.
