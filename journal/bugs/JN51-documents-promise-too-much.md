# JN51: The documents promise some things that do not hold

It is open. Found in 0.5.0 by a reading of the journal, the tests and the documents.

## How it shows

**The documents.** The page of promises says that a fault never makes an answer wrong, and that the known issues list each case in which a promise fails. The rows here that are marked "No" or "limit" contradict both.

## Cause

A residue on the page of a fixed bug reaches no list.

## Proposed fix

Give each residue an entry in `checks/probes/bugs.toml`.

## Tests

There is none yet: it is a fault of the documents.
