# U44: Asking again on the page swaps one lab's hits for another's

Found by an independent tester of the clients.

## How it showed

A run lacks one lab, and has hits from a second. The first returns, and the second goes down. After *Ask the missing labs again*, the second's hits are gone.

## Cause

`web/run.js` replaced a batch with any answer that covered as many labs.

## Fix

The new answer must also cover every lab that had a hit. That is the rule of [U43](U43-repeated-identify-swaps-a-labs-matches-away.md), and has its cost.

## Tests

`asking_again_swaps_a_labs_hits_away.py`.
