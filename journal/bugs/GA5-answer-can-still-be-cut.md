# GA5: An answer is cut if its port is full, or if it stays unread for a minute

It is open. It is what the fix of [TL2](TL2-answer-is-cut-for-memory.md) left, and the tester of TL2 read the first case in the code.

## How it shows

The client gets 200, and then a reset within the body. Neither case was staged.

## Cause

A full port with no idle connection closes a busy one, also one that is writing (`until_evicted` in `crates/net/src/http/mod.rs`). An answer's memory is pinned for a minute only, or readers who never read would keep it.

## Proposed fix

Let a full port pass over connections that have been writing for under a minute, with a bound for each client. The second case needs some limit in any design.

## Tests

There is none: it was only read, and no probe is written yet.
