# CO2, CL17: `--keep-unidentified --replace` doubles another live deposit, whose scans then outlast their withdrawal

Found in 0.5.0 by the tester of the core (CO2), and by the tester of the clients (CL17).

## CO2, as the tester of the core saw it

- **Promise.** `api.md`: with `replace` or `sources`, a file that "has a scan of a live deposit" gets 409 "unless it has `beside=N`". `copies.md` says the same. EXA-12 (exact counts) and REM-2 suffer from it.
- **It takes** plain use, and no fault. One run is deposited with two tables of different scans, as 1 (host) and 2 (virus), which the lab allows. The curator then follows `unidentified.md`, and repeats the first command with `--keep-unidentified --replace`.
- **What happens.** Deposit 3 has every scan of deposit 2, and the lab asks nothing. Sightings give `spectra: 2, deposits: 2` for a scan that was measured once. After deposit 2 is withdrawn, sightings still give its scans with a score of 1.0, from deposit 3, and nothing tells the curator.
  With the same rows in another order, the lab does ask for `--beside 2`.
- **Cause.** `crates/lab/src/machine/verdict/copies.rs`: `Standing::Live | Standing::Lost if is_reread_live => false` ("The same files stood beside those before"). That held while a new reading of the same files had the same scans. `unidentified=keep` is no part of the sources (`cli/src/depositor/mod.rs`, `choices`), and adds all the other scans of the file.
- **The tester proposed:** Excuse a live deposit only if the old reading shared scans with it too, or at least do not excuse it when the new reading has scans that the old one lacks.

## CL17, as the tester of the clients saw it

- **Promise.** copies.md: `deposit` is asked about a file that has a scan of live deposit N. CHANGELOG: "`deposit` and `lab watch` ask before they save a scan that the lab has."
- **It takes** plain use: one file with two deposits that share no scan (two runs of a merged file, or one run searched against two databases), and then the guide's `--keep-unidentified --replace` for one of them.
- **What happens.** The command exits with 0, and all scans of the other deposit are now live twice. Sightings count them twice, and withdrawing that deposit no longer takes its scans out of sightings.
- **Cause.** `judge_copies` in `crates/lab/src/machine/verdict/copies.rs` drops every live suspect if `is_reread_live` ("The same files stood beside those before"). That no longer holds now that a new reading can add scans.
- **The tester proposed:** Spare only the deposits with which the old reading itself shared a scan.

## Fix

The same sources no longer excuse a replacement from the question about other live deposits.

## Cost

A deposit that was saved with `--beside N` needs it again when it is replaced.

## Tests

- [`whole_run_doubles_another_deposit`](../../checks/probes/removals/whole_run_doubles_another_deposit.py)
- [`whole_run_doubles_a_live_deposit_unasked`](../../checks/probes/removals/whole_run_doubles_a_live_deposit_unasked.py)
