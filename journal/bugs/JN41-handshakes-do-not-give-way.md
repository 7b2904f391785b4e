# JN41: Over TLS, a gateway that is short of CPU replies seconds late

It is open. Found in 0.5.0 by a reading of the journal, the tests and the documents.

## How it shows

**Load at the limit, over TLS.** A gateway short of CPU still had 842 replies after more than 2 s, against 22 without TLS. The case was never run again at its load, and W294's fix was measured without TLS.

## Cause

Handshakes do not give way as parsing does.

## Proposed fix

Bound the queue of handshakes, and run W294's probe over TLS.

## Tests

There is none yet: it needs a flood over TLS, which was not run again.
