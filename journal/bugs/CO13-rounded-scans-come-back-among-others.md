# CO13, JN9: Withdrawn scans come back if they are rounded and merged with others

It is open. Found in 0.5.0 by the tester of the core (CO13), and by a reading of the journal, the tests and the documents (JN9).

## CO13, as the tester of the core saw it

- **Promise.** As for CO11. `copies.md` admits it in one line.
- **It takes** plain use: a tool that merges libraries, and writes m/z with three decimals.
- **What happens.** 20 of 200 withdrawn spectra, beside 200 new ones, are saved by `deposit` without a question, and are searched.
- **Cause.** The hash that outlasts rounding counts only from an eighth of the smaller file (`crates/library/src/spectrum_hashes`).
- **A sound fix.** Against withdrawn deposits, ask at a small count of coarse matches, whatever the share.
- **Probe.** `rounded_scans_come_back_among_others.py`

## How it shows (JN9)

**Plain use. Ran.** Withdrawn scans come back unasked if they are rounded and are under an eighth of a file. Twenty of a withdrawn 200, with m/z at three decimals, beside 200 new ones, were saved by `deposit` and scored 1.0. Ten of them alone got 409. Section 8 says "any scan".

## Cause

A coarse hash counts only as a share (`crates/lab/src/machine/verdict/copies.rs`).

## Proposed fix

Ask at a small count of coarse matches with a withdrawn deposit, whatever the share, or add a hash that outlasts rounding and counts singly.

## As the tester of suspected losses staged it

- **Promise.** Contract, section 8: an upload with "any scan of a withdrawn deposit N gets 409". `copies.md` admits the gap, and `withdrawal.md` denies it.
- **It takes** a withdrawal, and a merged library whose m/z have three decimals.
- **What happens.** `deposit` saves 200 of 2,000 withdrawn spectra beside 2,000 others, with no word. All 200 score over 0.999. That is not "a few", since the bound is an eighth of the smaller file. A whole rounded copy inside a larger file is caught.
- **Cause.** The coarse hash counts only at an eighth of the smaller file (`crates/lab/src/machine/verdict/copies.rs` goes by that likeness).
- **Fix.** Against withdrawn deposits, ask at a small fixed count of coarse matches.
- **Probe.** `rounded_scans_of_a_withdrawn_run_come_back.py`

## Tests

[`rounded_scans_come_back_among_others`](../../checks/probes/removals/rounded_scans_come_back_among_others.py) and [`rounded_scans_of_a_withdrawn_run_come_back`](../../checks/probes/removals/rounded_scans_of_a_withdrawn_run_come_back.py) are expected to fail.
