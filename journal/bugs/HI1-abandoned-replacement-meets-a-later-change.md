# HI1: A replacement from an abandoned history meets a later correction or retirement

It is open, and is what the fixes of SU3 and W576 left. Found by the tester of suspected losses and by the lab's simulation.

## How it shows

A restore loses a replacement. The loss is accepted, or nobody knows of it, since the tips went back too. The old deposit is then corrected or retired, and a disk that has the replacement is started.

- After a correction, the replacement takes over with the context that it had before.
- After a retirement, the node erases the replacement, although no curator has withdrawn it. If only the directory went back and the lab was down, the retirement leaves the replacement searched.

## Cause

A ledger does not say which history it belongs to, so its records are merged into a lab that has changed since.

## Proposed fix

The first change after a confirmation leaves a fence, and a ledger that has gone beyond a fence which it lacks gives only its files. That needs a new level. [The journal](../histories.md) has the design.

## Tests

Two scenes in the simulation's `open_bugs.rs` are expected to fail.
