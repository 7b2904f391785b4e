# K38: Guessed thresholds give away sums of another researcher's scores

It was found by reading, when [the guesses](../guessed-thresholds.md) were designed. It is open.

## How it shows

Two researchers who fill a lot of 1,000 spectra together could isolate sums over a third one's batch, if a lab shows them the thresholds. Nobody has tried it.

## Suspected cause

All researchers teach one model (`search/gateway/guess/`), and the only guard is that none has more than half of a lot.

## Tests

There is none, since any model that learns from all researchers depends on each one's scores, and we have no bound that a test could hold it to.
