# W110: A replacement that is discarded leaves the old deposit's context in the ledger

The promise check found it in 0.4.0, as CON-4. It has the cause of G50, and ended with that.

## How it showed

A replacement that gave no context lost a race, or its deposit was withdrawn meanwhile. The old deposit's context then stayed in the `ledger` of the lab's nodes after the withdrawal, which promises to erase it.
No fault was needed. One run had three such contexts at its end.

## Cause

The node saved the inherited context under the replacement's digest, before that had a number. It then erased the file as an unfinished replacement, and nothing erased the context.
Each of the three was under another digest than its deposit's, and the log had such an erasure at that moment.

## Fix

The record carries the context, so nothing is saved under a digest that has no number. One short check has run since, and did not show it.

## Tests

Only the promise check shows it, and not in every run. We staged 300 races in an idle lab of two nodes, and none left a context.
