# CH3: An adoption undoes a later withdrawal, or takes files that its curator never saw

Found by a reading of the design of [the rule for changes](../named-and-seen.md). 0.5.0 has it too.

## How it shows

An adoption with `revive=1` is held up, and passes after deposit 1 was withdrawn again. Or it numbers files that were set aside after it was sent. Or its order waits for a loss to be accepted, and then publishes scans that were withdrawn meanwhile.

## Cause

The request said nothing of what its sender had seen, and the order stood until the node stopped, whatever the lab removed.

## Fix

An adoption passes the same judgement as an upload, and takes `SpectraMesh-Seen`. The command names its files in the body. An order ends when the lab removes a deposit, and the request then gets 503, so that its repeat asks the questions anew.

## Cost

`lab settle --adopt` reads the list and the removals first. An order that waits for an accepted loss must be given again after a withdrawal.

## Tests

- `an_adoption_brings_no_withdrawn_scan_back_unless_it_is_revived` in `crates/cli/tests/custody/copies.rs`
- `an_adoption_takes_only_its_own_files_and_none_once_the_lab_has_removed_another_deposit` in `crates/lab/tests/simulation/late_changes.rs`
