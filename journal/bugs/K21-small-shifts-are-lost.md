# K21, K22, R19: A deamidation, a disulfide or a trimethyl is saved as something else

They are what the fixes of [F835](F835-open-searchs-deamidation-passes-for-an-isotope.md) and F881 left, as their developer recorded. An independent tester of files staged two of them again, as R19. They are open.

| Id | How it shows | Cause, in `formats/src/identifications/checks.rs` |
|---|---|---|
| K21 | An engine takes a deamidation for an isotope peak. The spectrum is saved as the plain peptide, at the plain m/z. 56 of 5,191 real labels look so | A precursor may be four isotope steps off, and the unshifted ions are enough |
| K21, R19 | An open search's shift of -2.016 Da, a disulfide, is saved as the reduced peptide | `is_of_isotopes` allows any number of steps, also downwards |
| K22, R19 | FragPipe's `K[170]` is saved as an acetyl, although the precursor is a trimethyl's | Only the calculated mass is asked, and the table has none |

## Leads

[A deamidated rival](../dialects.md#the-check-of-ions) caught 77 of 101 planted deamidations. It was removed since it left out 1.1% of the real labels, although those are probably wrong.
No instrument picks a peak two steps below the lightest. No real table of an open search has been tried.

## Tests

`engines_isotope_error_hides_a_deamidation.py`, and the cases `open-search-disulfide` and `fragpipe-trimethyl-without-calculated-mass`. [`run_cases.py`](../../checks/probes/readers/run_cases.py) runs the cases, and `testdata/file-cases/open.txt` lists them as expected to fail.
