# JN38: At the limit of load, about one answer in a hundred comes after its deadline

Found in 0.5.0 by a reading of the journal, the tests and the documents.

## How it shows

**Load at the limit.** At full size, 477 of 48,000 batches got a 200 after their second, which is 0.5 to 1.3% of each step. The run before had 39 of 132,000. The wait counts from the scheduled time, with the client's own delay (17 to 26 ms at the 99th percentile) and its simulated link. So the record does not show whether a gateway wrote late.

## Cause

Nearly every batch ran to the cut-off at 930 ms. An answer may be begun until 17 ms before the deadline and written until 5 ms before it, which leaves next to nothing for its way (`last_start` and `last_write` in `crates/node/src/gateway/deadline.rs`).

## Fix

The cut-off and the last moment for an answer now leave the connection's round trip, and the cut-off also leaves the round trips of TCP's slow start and three of the gateway's recent pauses (`gateway/deadline.rs`).
A benchmark times each reply by the kernel's stamps, and its report's `late` says whether a gateway, the simulated link or the load made an answer late. [The journal](../deadlines-where-the-researcher-sits.md) has the figures.

The run at full size has not been repeated, so its 477 answers remain untraced. Its links are only added to the waits, so no gateway sees them, and the report will count such answers under `link`.

## Tests

The probe `far_researcher_gets_a_late_answer`: from 100 ms away, 0.5.0 answered a deadline of 400 ms after 450 to 473 ms, and the fix after 340 to 367.
`the_margin_follows_the_round_trip_and_a_lag_and_a_calm_gateway_keeps_the_usual_one` and `an_answer_is_given_the_round_trips_of_slow_start_only_on_a_new_connection` in `deadline.rs`.

## Cost

A far researcher's labs have less time, by the round trip less 7 ms. That touches only batches whose answers would have arrived late, or nearly so.
