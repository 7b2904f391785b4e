# JN50: Clients stay at a gateway that reaches only some labs

It is open. Found in 0.5.0 by a reading of the journal, the tests and the documents.

## How it shows

**One partition.** Clients stay at a gateway that reaches only some labs, and `--require-complete` fails although another gateway is well. In Python, `id=0`, a charge of NaN and `k=numpy.int64(3)` each misbehaved once.

## Cause

Failover looks only for a gateway that reaches no lab.

## Proposed fix

Try another gateway for the missing labs alone.

## Tests

There is none yet: it was only read, and no probe is written yet.
