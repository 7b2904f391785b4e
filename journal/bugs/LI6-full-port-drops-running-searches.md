# LI6: A full port resets connections in the middle of a search, while thousands are idle

It is open. Found in 0.5.0 by the tester of the limits.

## How it shows, and why

- **Promise.** "Every answer arrives by the deadline [...] or is refused outright." TIM-2: a running gateway never drops the connection. `limits.md` says which connection a full port closes, but not that its search then ends without a word.
- **It takes** over 8,192 connections within the 30 s for which an idle one is kept. Here 3,000 researchers keep three each, opened at the target's 400 batches a second. Our own client keeps up to 64.
- **What happens.** One more researcher runs eight batches at a time. 100 of their 640 ended in `Connection reset by peer`, although the port was full for only the last two seconds, and a second run had 100 of 649. With two connections for each of the others, none of 400 did.
- **Cause.** `Table::evict_one` (`crates/net/src/connection_limit.rs`) takes a connection of the client who has the most, and does not know whether it has a request under way. So whoever runs a whole run is the victim of every newcomer.
- **A sound fix.** Close idle connections first, the oldest first. If one with a request must go, answer it with 503.
- **Probe.** `full_port_drops_running_searches.py`.

## Tests

[`full_port_drops_running_searches`](../../checks/probes/floods/full_port_drops_running_searches.py) is expected to fail.
