# LI6: A full port resets connections in the middle of a search, while thousands are idle

Found in 0.5.0 by the tester of the limits.

## How it shows, and why

- **Promise.** "Every answer arrives by the deadline [...] or is refused outright." TIM-2: a running gateway never drops the connection. `limits.md` says which connection a full port closes, but not that its search then ends without a word.
- **It takes** over 8,192 connections within the 30 s for which an idle one is kept. Here 3,000 researchers keep three each, opened at the target's 400 batches a second. Our own client keeps up to 64.
- **What happens.** One more researcher runs eight batches at a time. 100 of their 640 ended in `Connection reset by peer`, although the port was full for only the last two seconds, and a second run had 100 of 649. With two connections for each of the others, none of 400 did.
- **Cause.** `Table::evict_one` (`crates/net/src/connection_limit.rs`) takes a connection of the client who has the most, and does not know whether it has a request under way. So whoever runs a whole run is the victim of every newcomer.

## Fix

Each connection tells its slot whether it is idle (`net/http/progress.rs`), and a full port closes the idle one that was used least recently. A client who fills a quarter of the port still goes first.
Without that, one who keeps 8,000 connections busy would have everybody else's closed as soon as they were idle. A connection that must go with a request under way is served once more, and answers 503.

## Tests

The probe `full_port_drops_running_searches`, and `a_full_port_closes_the_oldest_idle_connection_and_refuses_a_request_only_if_none_is_idle` in `net/src/http/tests.rs`.

## Cost

A full port looks through its clients for each newcomer, as it did before, and now through their busy connections too.
