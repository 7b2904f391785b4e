# K46: After any withdrawal, `lab watch` holds nearly every file

It was found by reading, as a cost of [the watcher's rule](../watcher-asks.md). It is open.

## How it shows

A lab withdraws one library. From then on, the watcher holds even a file that shares nothing with it, so deposits no longer run unattended.
A lab also asks about every new run if a deposit of 0.2.0 was withdrawn, which the probe does not stage.

## Suspected cause

The withdrawn file is erased, so `watch/rule/mod.rs` passes only a file whose own date shows it to be newer. These formats have no date.

## Leads

The watcher could trust its marks for a deposit that it has made itself. But they are samples: a renamed file with a few entries of the withdrawn library, or a reprocessed copy with another search, shares none, and would be published unasked.
Only a hash of every peptide would rule that out, and those can be guessed, after the lab has promised to erase them. A held file costs a question, and a revived one cannot be taken back, so neither was built.

## Tests

`checks/probes/watch/one_withdrawal_holds_every_later_library.py` is expected to fail, and its control to pass.
