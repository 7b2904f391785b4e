# U3, U12: Clients stayed at a gateway that was cut off, or on dead connections

Found by an independent tester of clients.

| Id | How it shows | Cause |
|---|---|---|
| U3 | The first of two gateways reaches no other node, and answers 200 with no lab covered. `search`, `identify` and `lookup` exit with 3, `--require-complete` asks it until its time is over, Python gives no hit, and `follow` prints nothing | Every 200 makes that gateway the preferred one, also for a batch that asks again for missing labs (`client/src/run/mod.rs`, `failover.rs`) |
| U12 | A run over a line of 200 ms leaves about 50 connections, and a tunnel loses them in silence. Python raises `Unavailable` after 40 s, and again at the next call, while a new connection works at once | A timeout drops only its own connection (`client/src/retries.rs`), and the pool has no bound |

## Fix

An answer that covers no lab counts as a failure while some gateway is untried, if its list of members is stale or every lab is unreachable or stalled.
After that it stands, so the coverage is still shown if all labs are down. That costs one more request at each gateway. Labs that decline or are overloaded cause no such retry.

When one request has run out of time twice, the client gives up all its open connections. One timeout does not do it, since that is usual under load.
The page has one gateway, and the browser keeps its connections.

## What is left

A client stays at a gateway that still reaches some lab, and its answers name the others. With one that had lost only the directory, `--require-complete` was seen to fail.

## Tests

`clients_stay_at_a_cut_off_gateway.py`, `dead_connections_outlast_the_retries.py`, `an_answer_without_a_lab_stands_only_once_every_gateway_has_been_tried` in `retries.rs`,
and `test_connections_that_have_gone_silent_are_given_up` in `python/tests/test_clients_alike.py`.
