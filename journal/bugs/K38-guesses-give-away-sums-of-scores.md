# K38: Guessed thresholds gave away sums of another researcher's scores

It was found by reading, when [the guesses](../guessed-thresholds.md) were designed.

## How it showed

Two researchers who filled a lot of 1,000 spectra together could have isolated sums over a third one's batch, if a lab showed them the thresholds. Nobody tried it.

## Cause

All researchers taught one model (`search/gateway/guess/`), and the only guard was that none had more than half of a lot. The margin also grew with everybody's repairs.

## Fix

Each researcher has a model and a debt of their own. Only the counts over the queries are shared, which hold no score, and which every lab could make itself.

| Option | |
|---|---|
| A smaller share of a lot for each | It only raises the number of researchers who must work together |
| Noise in the scores | We had no bound on the fit that a test could hold it to |
| No guesses | Every batch waits about 100 ms longer |
| **A model for each researcher** | No guess depends on another's scores, and a long run still gets guesses |

## Tests

`no_guess_depends_on_another_researchers_scores` in `search/tests/search/guessing.rs`.

## Cost

A researcher gets no guess before a gateway has learnt from 2,000 of their own spectra. Until then their batches wait for the first wave. By the earlier measurements that is a median of about 540 ms in place of 440,
at 200 labs. So a benchmark with thousands of light researchers loses nearly all its guesses. We did not measure it again. The models may take 128 MiB of a gateway, and the least recently used make room.
