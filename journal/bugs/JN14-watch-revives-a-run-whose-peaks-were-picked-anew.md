# JN14: `lab watch` revives a withdrawn run whose peaks were picked anew

It is open. Found in 0.5.0 by a reading of the journal, the tests and the documents.

## How it shows

**Plain use.** After a withdrawal, `lab watch` deposits a renamed copy of the run whose peaks were picked anew. 0.4.0 held it, so this is a step back.

## Cause

The rule that held every run which was not measured a day after the withdrawal was deleted with its test.

## Proposed fix

Keep the run's start time with the hashes, and ask when it is the same.

## As the tester of suspected losses staged it

- **Promise.** WATCH-4: it "never revives a withdrawn deposit unasked".
- **It takes** a second conversion of the raw file under another name. The start time, scan numbers, retention times and all 200 peptides are the same.
- **What happens.** It is saved as deposit 2, and searched. **0.4.0 holds the same file,** so this is a regression.
- **Cause.** Only hashes of peaks and the run's name are compared.
- **Fix.** Keep a hash of the run's start time, or of its scans' numbers and retention times, with the withdrawn hashes.
- **Probe.** `watch_revives_a_run_whose_peaks_were_picked_anew.py`

## Tests

[`watch_revives_a_run_whose_peaks_were_picked_anew`](../../checks/probes/watch/watch_revives_a_run_whose_peaks_were_picked_anew.py) is expected to fail.
