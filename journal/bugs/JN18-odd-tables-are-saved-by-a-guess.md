# JN18: Odd tables are saved by a guess

It is open. Found in 0.5.0 by a reading of the journal, the tests and the documents.

## How it shows

**Plain use, with odd tables.** A trimethyl is saved as an acetyl if the column of masses was removed. A stray rank 0 in half of the spectra drops all true first ranks uncounted. With `--prefiltered`, a raw table that settles first is taken. With `--skip-invalid`, a site at a wrong position with the same letter is saved.

## Cause

Guesses in `crates/formats`. These pages are older than the fifth revision of the readers, so some cases may be gone. That of F780 is: `inspect` now reports it (ran).

## Proposed fix

Refuse where the reader would guess, and name the flag that decides.

## As the tester of suspected losses staged it

- **Promises.** FILE-6, FILE-8 and WATCH-2.
- **`raw_table`:** `lab watch --prefiltered` saves the engine's raw pepXML if the filtered table comes after `--settle`, which is FragPipe's usual order. Four rejected matches are searched, and the log only says that `psm.tsv` "is left". Fix: with `--prefiltered`, hold a table that has decoys. Hold the run for its curator when a shorter table follows.
- **`rank`:** with a rank 0 in half of the spectra, 10 of 20 first ranks are dropped and called "not identified". Fix: refuse if any spectrum of such a run has a 1 and no 0.
- **`site`:** with `--skip-invalid` and a list that counts from 0, three rows are skipped, and `LVSS[Phospho]ELGEFAK` is saved as `LVS[Phospho]SELGEFAK`. Fix: refuse the table if its misfits would all fit one place on.
- **`trimethyl` is not shown:** without the column of masses, the precursor and the ions now refuse the match. A low-resolution run was not tried.
- **Probe.** `odd_tables_are_saved_by_a_guess.py`

## Tests

[`odd_tables_are_saved_by_a_guess`](../../checks/probes/readers/odd_tables_are_saved_by_a_guess.py) is expected to fail.
