# W294: A gateway that was short of CPU completed nothing, and refused late

**It is open again.** On idle cores its probe had 166 good batches a second of 299, and 108 of 599, with no slow reply. On a busy machine it failed with 0.5.0 too. We have not traced that. The text below is older.

An independent stress test of 0.4.0 found it.

## How it showed

A gateway that completed 200 raw batches a second completed none of 300, and its refusals took seconds.

## Cause

Admission steered only by the delay of labs and aggregators, which were idle. So the gateway parsed every body, in one queue with the replies and answers of the batches that it had begun.

## Fix

Parsing gives way to all else, and its queue is kept short. [The entry on it](../a-gateway-short-of-cpu.md) has the options and their figures.

## Tests

The probe `gateway_short_of_cpu_collapses` fails on 0.4.0. `past_the_limit_every_place_is_used_and_the_rest_is_refused_at_once` tests the queue in virtual time.
