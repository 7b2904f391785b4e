# JN7: An adoption withdraws and erases a deposit unasked

It is open. Found in 0.5.0 by a reading of the journal, the tests and the documents.

## How it shows

**A race.** `lab settle --adopt` asks before it withdraws a deposit, but misses a replacement that is set aside between the question and the order. That one withdraws and erases its predecessor unannounced.

## Cause

`crates/lab/src/curators/adoption_questions.rs` asks outside the lab's machine.

## Proposed fix

The order names the digests that were asked about.

## As the tester of suspected losses staged it

- **Promises.** ASIDE-3 and GEN-3.
- **It takes** a replacement that got 503, another file that is set aside, and an adoption whose questions are under way when the replacement is set aside, 15 s after its 503. The probe makes the log slow to read for 4 s. Building the tables of hashes may take 10 s on a sound disk.
- **What happens.** `lab deposits` lists only the other file. `lab settle --adopt` exits with 0, the abandoned replacement is published, and deposit 1 is withdrawn and erased.
- **Cause.** `adopt` in `crates/lab/src/curators/settlement.rs` sends `Request::Adopt`, which names no files. The questions about withdrawn and doubled scans have the same gap.
- **Fix.** The order names the digests that were asked about.
- **Probe.** `adoption_takes_a_replacement_that_it_never_asked_about.py`

## Tests

[`adoption_takes_a_replacement_that_it_never_asked_about`](../../checks/probes/removals/adoption_takes_a_replacement_that_it_never_asked_about.py) is expected to fail.
