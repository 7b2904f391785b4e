# M7, M9, R18, I11: `results.mzid` has wrong modifications, formats and proteins

Found by independent testers of outside formats (M7, M9), of files (R18) and of identification (I11).

| Id | How it shows | Cause, in `client/src/identification/mzidentml.rs` |
|---|---|---|
| M7 | `LVS[Phospho#g1]ELT[#g1]…` gets two unknown modifications without a mass, and `[INFO:checked]` becomes one. Formulas and `MOD:` terms lack the mass or accession that mzTab gives them | It writes each tag, and does not use `report/mztab/modifications.rs`, where F733 was mended |
| M9, R18 | An mzML with ids `scan=N` is declared to be mzXML, and one with `index=N` to be MGF. Readers choose their parser by that term | It guesses the format from the first id |
| I11 | For a real run it lists 1,536 proteins, of which 52 have an identified match | It lists the proteins of all matches |

## Fix

- **M7.** The writer takes its modifications from mzTab's code. One that may be on several sites has no `location`.
- **M9, R18.** Each spectrum carries the format that its reader found.
- **I11.** Only the proteins that a peptide's evidence refers to are listed.

That costs one byte a spectrum.

## Tests

`mzid_has_two_unknown_modifications_for_one_phosphate.py`, `mzid_calls_an_mzml_another_format.py` and `mzid_lists_proteins_of_poor_matches.py`.
[`run_cases.py`](../../checks/probes/readers/run_cases.py) has the cases `mzid-calls-an-mzml-mzxml` and `mzid-lists-a-weak-matchs-protein`.

## Leads

A time whose unit is named `min` is left out, although its accession says minutes.
