# JN41: Over TLS, a gateway that is short of CPU replies seconds late

Found in 0.5.0 by a reading of the journal, the tests and the documents.

## How it shows

**Load at the limit, over TLS.** A gateway short of CPU still had 842 replies after more than 2 s, against 22 without TLS. The case was never run again at its load, and W294's fix was measured without TLS.

## Cause

Handshakes do not give way as parsing does.

Staged, it was a collapse. At five times its limit, a gateway that was starved by 65% answered nothing, and 99% of its refusals took up to 5.3 s.
A refusal on an open connection costs a tenth of a search, and on a new one four tenths. Slow refusals made clients open new connections, which made them slower.

## Fix

Handshakes wait their turn, and they and parsing both give way until their thread is quiet (`net/http/tls_turns.rs`, `give_way.rs`). A body over TLS is read 64 KB at a time, and no longer a record at a time.
[The journal](../deadlines-where-the-researcher-sits.md) has the figures, and what did not help. What is left is [GA2](GA2-sudden-flood-over-tls-is-refused-late.md).

## Tests

The probe `starved_gateway_past_its_limit_over_tls`, and the tests of `tls_turns.rs`.

## Cost

On a busy gateway a new connection waits longer for its handshake. A TLS connection that has carried a large body keeps a buffer of 64 KB, as a plain one does.
