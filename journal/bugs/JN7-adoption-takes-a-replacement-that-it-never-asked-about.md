# JN7: An adoption withdraws and erases a deposit unasked

Found in 0.5.0 by a reading of the journal, the tests and the documents.

## How it shows

**A race.** `lab settle --adopt` asks before it withdraws a deposit, but misses a replacement that is set aside between the question and the order. That one withdraws and erases its predecessor unannounced.

## Cause

`crates/lab/src/curators/adoption_questions.rs` asks outside the lab's machine.

## As the tester of suspected losses staged it

- **Promises.** ASIDE-3 and GEN-3.
- **It takes** a replacement that got 503, another file that is set aside, and an adoption whose questions are under way when the replacement is set aside, 15 s after its 503. The probe makes the log slow to read for 4 s. Building the tables of hashes may take 10 s on a sound disk.
- **What happens.** `lab deposits` lists only the other file. `lab settle --adopt` exits with 0, the abandoned replacement is published, and deposit 1 is withdrawn and erased.
- **Cause.** `adopt` in `crates/lab/src/curators/settlement.rs` sends `Request::Adopt`, which names no files. The questions about withdrawn and doubled scans have the same gap.
- **The tester proposed:** The order names the digests that were asked about.

## Fix

The order names the files that were asked about, and no other is numbered.

## Cost

A file that is set aside during the request needs another adoption.

## Tests

- [`adoption_takes_a_replacement_that_it_never_asked_about`](../../checks/probes/removals/adoption_takes_a_replacement_that_it_never_asked_about.py)
- `an_adoption_takes_only_its_own_files_and_none_once_the_lab_has_removed_another_deposit` in `crates/lab/tests/simulation/late_changes.rs`
