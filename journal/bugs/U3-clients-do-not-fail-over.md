# U3, U12, U14: Clients stay at a gateway that is cut off, or on dead connections

Found by an independent tester of clients. They are open.

| Id | How it shows | Cause, by reading |
|---|---|---|
| U3 | The first of two gateways reaches no other node, and answers 200 with no lab covered. `search`, `identify` and `lookup` exit with 3, `--require-complete` asks it until its time is over, Python gives no hit, and `follow` prints nothing | Every 200 makes that gateway the preferred one, also for a batch that asks again for missing labs (`client/src/run/mod.rs`, `failover.rs`) |
| U12 | A run over a line of 200 ms leaves about 50 connections, and a tunnel loses them in silence. Python raises `Unavailable` after 40 s, and again at the next call, while a new connection works at once | A timeout drops only its own connection (`client/src/retries.rs`), and the pool has no bound |
| U14 | A researcher gets a token while the first gateway is cut off from the directory. It answers 401, and the command exits with 1, although the second takes the token | `node/src/gateway/caller.rs` says so although its view is stale, and every 401 is final |

## Leads

U3 was also seen once with a gateway that had lost only the aggregators. With one that had lost only the directory, `--require-complete` failed.

## Tests

`clients_stay_at_a_cut_off_gateway.py`, `dead_connections_outlast_the_retries.py` and `a_cut_off_gateway_rejects_a_good_token.py`.
