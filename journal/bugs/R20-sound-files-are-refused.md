# R20, L7, R21, R24: Sound files were refused

Found by independent testers of files (R20, R21, R24) and of clients (L7).

| Id | How it showed | Cause, in `formats/src` |
|---|---|---|
| R20 | A pepXML with a Waters run gets "is the table from another run?". So does an MGF with `SCANS[0]=`, and a table other than FragPipe's that numbers spectra by their places | Only pepXML and FragPipe's table make a `Reference::Ordinal`. For Waters, `record.rs` takes a function's scan for the run's |
| L7 | MaxQuant's table of a TMT run gets the same error, although the label is named. `--column precursor_mz=none` helps, and nothing says so | MaxQuant leaves the labels out of `m/z`, as in all 200 rows of a public evidence table. `identifications/tsv.rs` drops that m/z only for `Labeling state` |
| R21 | MS2PIP's dlib is called damaged | It gives the number of peaks in `MassEncodedLength`, and `sqlite/dlib.rs` demands bytes |
| R24 | `--preset massive-kb` refuses the first 58 entries of MassIVE-KB's own file. Three are wrong in the file | They list an acetyl, and their precursors carry the N-terminal label too, up to 0.1 Da off. `peptide/massive_kb.rs` labels only a free N-terminus, within 0.05 Da |

## Fix

- **R20.** In any table that states precursors, a scan number also counts as a place. The spectrum must have no scan of its own, or only that of a Waters function, and its precursor and charge must be the row's. `SCANS[0]` is read.
- **L7.** An `m/z` of MaxQuant's that lacks a named fixed modification is dropped, so the spectrum's own precursor checks the peptide. To add the label to that m/z would have let a wrongly named one pass.
- **R21.** `MassEncodedLength` may count peaks. Both arrays must still have exactly that length.
- **R24.** The preset puts the label beside an N-terminal acetyl, if the precursor is within 0.11 Da of that. We tried this on the made-up case only.

## Tests

`a_scan_may_follow_the_number_of_its_raw_file`, `an_engine_may_number_a_waters_run_by_its_places`, `maxquant_tmt_table_is_refused.py`, and five cases of [`run_cases.py`](../../checks/probes/readers/run_cases.py).

## Cost

A second peptide of a TMT spectrum is faulty, since nothing then vouches for its precursor.
