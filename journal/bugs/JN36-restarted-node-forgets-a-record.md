# JN36: A node that has just restarted may erase a file whose record is on its way, and be `damaged`

It is open. Found in 0.5.0 by a reading of the journal, the tests and the documents.

## How it shows

**A crash and a race.** A node that has just restarted does not wait for a record that its last run sent. By W130's page, it could then erase a file whose record arrives, and be `damaged`. There is no receipt. The note of the start may already close this.

## Cause

`given_up` in `crates/lab/src/machine/unnumbered.rs` lives in memory.

## Proposed fix

Erase no set-aside file in the first 15 s, or add a scene that shows it to be safe.

## Tests

There is none yet: it was only read, and no probe is written yet.
