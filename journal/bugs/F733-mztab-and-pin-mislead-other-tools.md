# F733: mzTab and the PIN misled other tools

## How it showed

- `results.mztab` stated `fdr = 0.01`, and 31 of its 243 rows failed that rate.
- Both mzTab writers gave `MOD:00000` for a formula, a glycan and each site of `S[Phospho#g1]..T[#g1]`. Section 5.8 of the standard forbids that term. The head of a search's file said that no modification was searched.
- A PIN's decoy ended in `[Decoy]`, so no reader could compute its mass.

## Fix

`results.mztab` holds only identified matches. `client/src/report/mztab/modifications.rs` writes an accession, a formula or a mass, joins the sites of a group with `|`, and lists what
was found in the head. A PIN's decoy is the matched peptide less the shift, which has the spectrum's mass.

## Tests

Those in `modifications.rs`, and `test_a_decoy_in_the_pin_has_its_spectrums_mass` in `python/tests/test_identify.py`. `checks/probes/clients/mztab_has_one_phosphate.py` and `mztab_keeps_its_rate` in `checks/probes/clients/identification.py` fail with 0.2.0.

## Cost

A run that is too small for its rate has an mzTab without rows. A mass that comes from the library's precursor is as wrong as that precursor.

Tried by somebody who did not write it: a real run's PIN and mzTab each deposit 189 matches, as many as were identified. Its `psms.tsv` did not, which is [F804](F804-our-table-deposits-weak-matches.md).
