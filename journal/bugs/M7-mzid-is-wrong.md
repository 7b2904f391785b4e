# M7, M9, R18, I11: `results.mzid` has wrong modifications, formats and proteins

Found by independent testers of outside formats (M7, M9), of files (R18) and of identification (I11). They are open.

| Id | How it shows | Cause, by reading `client/src/identification/mzidentml.rs` |
|---|---|---|
| M7 | `LVS[Phospho#g1]ELT[#g1]…` gets two unknown modifications without a mass, and `[INFO:checked]` becomes one. Formulas and `MOD:` terms lack the mass or accession that mzTab gives them | It writes each tag, and does not use `report/mztab/modifications.rs`, where F733 was mended |
| M9, R18 | An mzML with ids `scan=N` is declared to be mzXML, and one with `index=N` to be MGF. Readers choose their parser by that term | It guesses the format from the first id |
| I11 | For a real run it lists 1,536 proteins, of which 52 have an identified match | It lists the proteins of all matches |

## Leads

A time whose unit is named `min` is left out, although its accession says minutes.

## Tests

`mzid_has_two_unknown_modifications_for_one_phosphate.py`, `mzid_calls_an_mzml_another_format.py`, `mzid_lists_proteins_of_poor_matches.py`, and the case `mzid-calls-an-mzml-mzxml`. [`run_cases.py`](../../checks/probes/readers/run_cases.py) runs the cases, and `testdata/file-cases/open.txt` lists them as expected to fail.
