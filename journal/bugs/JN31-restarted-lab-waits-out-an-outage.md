# JN31: A lab that restarts during an outage of the directory is missing until that ends

It is open. A review of the journal, the tests and the documents of 0.5.0 found it.

## How it shows

A lab that restarts just before or during an outage of the directory is missing for the whole outage, as the page of promises says. That is why `chaos --seed 81003` has 86.7% good and fails, in 0.4.0 too.

## Cause

A restarted node trusts no disk before it has read the directory.

## Proposed fix

Let a ledger that agrees with its tip and the gateway's pin vouch, or give labs a witness in memory as replicas have.

## Tests

The probe `lab_restarts_during_an_outage` is expected to fail. It kills the replicas, and then restarts the lab on its own disk. The lab stays `behind`, while the control's lab, which keeps running, is covered.
