# JN50: Clients stay at a gateway that reaches only some labs

It is open. A review of the journal, the tests and the documents of 0.5.0 found it.

## How it shows

Clients stay at a gateway that reaches only some labs, although another gateway is well. `--require-complete` was seen to fail at one that had lost only the directory. In Python, `id=0`, a charge of NaN and `k=numpy.int64(3)` each misbehaved once.

## Cause

Failover looks only for a gateway that reaches no lab.

## Proposed fix

Try another gateway for the missing labs alone.

## Tests

The probe `search_stays_at_a_gateway_that_lacks_labs` is expected to fail. The first of two gateways is cut off from one region, and `search` gives a partial answer although the second reaches both labs. The control names them in the other order. With `--require-complete` this scene passes, since that command does get the missing lab from the second gateway. The three slips of Python are not staged.
