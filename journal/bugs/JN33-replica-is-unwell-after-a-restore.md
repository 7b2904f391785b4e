# JN33: After a restore under load, a replica can be unwell for 40 s

It is open. A review of the journal, the tests and the documents of 0.5.0 found it.

## How it shows

After a restore under load, one replica was unwell for 39 s (seed 8101).

## Cause

It is not traced.

## Proposed fix

Repeat the seed with the replica's log.

## Tests

There is none. We restored the directory of 0.5.0 five times among nine labs on `global`, which got 60 batches a second and a stream of deposits, on a very busy machine. All replicas were well after 3.6 to 5.5 s. We did not repeat the seed, whose mesh was overloaded on two cores.
