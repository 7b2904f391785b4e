# K26, R17: A true match is left out of a deposit, or searched at another charge

K26 is the cost of the fixes of F642 and F835, as their developer and a tester recorded. R17 was found by an independent tester of files. They are open.

| Id | How it shows | Cause, in `formats/src` |
|---|---|---|
| K26 | The match of `rev_P2 kinase, albumin` is counted as a decoy, although a target shares it | `proteins.rs` takes a name of only letters for a part of the description before it |
| K26 | In a run whose masses are 8 ppm too low, 32 of 253 matches are left out for their `Delta Mass`, with a warning | On a heavy isotope peak, that is nearer to a deamidation than to an isotope step (`identifications/checks.rs`) |
| K26 | 8 of 5,191 real matches are left out, and listed | They have fewer than [four ions](../dialects.md#the-check-of-ions). `--skip-ion-check` keeps them |
| R17 | With `PEPMASS=582.3 9000 2+` and `CHARGE=3+`, the spectrum is searched as 3+, and finds nothing. pyteomics reads 2+, and our reference says that several charges mean an unknown one | `mgf.rs` lets `CHARGE` win |

## Leads

A run's bias could be measured from its other rows. Fewer ions would make [K20](K20-row-is-saved-on-another-spectrum.md) worse. An mzML of negative ions is searched without a word.

## Tests

`true_matches_are_left_out.py` has the first two rows. The third has no failing test, since we do not know that those eight labels are true. `real_matches.rs` counts them.
R17 has the case `mgf-charge-in-pepmass-loses`. [`run_cases.py`](../../checks/probes/readers/run_cases.py) runs the cases, and `testdata/file-cases/open.txt` lists them as expected to fail.
