# I12, R23: Two messages blame the wrong thing

Found by independent testers of identification (I12) and of files (R23).

| Id | How it shows | Cause |
|---|---|---|
| I12 | `identify --where organism=humna` says "Complete", "0 have hits" and "pass --fragment-da 0.5". It does not mention the filter, as `lookup` does | `identify/src/warnings.rs` does not know of the filter |
| R23 | A FASTA file in UTF-16 gets "it has zero bytes; copy it again". The same fault for an SDRF is fixed | `identify/src/proteins.rs` does not look for the byte order mark, as the readers of runs do |

## Fix

A filtered run without any match gets the hint that `lookup` gives, in place of the guess at an ion trap. A FASTA file with the byte order mark of UTF-16 is refused with the advice to save it as UTF-8. Neither costs anything.

## Tests

`empty_filter_is_blamed_on_an_ion_trap.py`, and the cases `identify-with-a-misspelt-filter` and `fasta-in-utf-16` of [`run_cases.py`](../../checks/probes/readers/run_cases.py).
