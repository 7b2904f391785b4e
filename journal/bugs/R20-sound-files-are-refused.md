# R20, L7, R21, R24, K54: Sound files are refused

Found by independent testers of files (R20, R21, R24) and of clients (L7). K54 was recorded with [the dialects](../dialects.md) and [the ration of hits](../review.md). They are open.

| Id | How it shows | Cause, by reading `formats/src` |
|---|---|---|
| R20 | A pepXML with a Waters run gets "is the table from another run?". So does an MGF with `SCANS[0]=`, and a table other than FragPipe's that numbers spectra by their places | Only pepXML and FragPipe's table make a `Reference::Ordinal`. For Waters, `record.rs` takes a function's scan for the run's |
| L7 | MaxQuant's table of a TMT run gets the same error, although the label is named. `--column precursor_mz=none` helps, and nothing says so | MaxQuant leaves the labels out of `m/z`, as in all 200 rows of a public evidence table. `identifications/tsv.rs` drops that m/z only for `Labeling state` |
| R21 | MS2PIP's dlib is called damaged | It gives the number of peaks in `MassEncodedLength`, and `sqlite/dlib.rs` demands bytes |
| R24 | `--preset massive-kb` refuses the first 58 entries of MassIVE-KB's own file. Three are wrong in the file | They list an acetyl, and their precursors carry the N-terminal label too, up to 0.1 Da off. `peptide/massive_kb.rs` labels only a free N-terminus, within 0.05 Da |
| K54 | R's row names are not seen if they are words, if the first row ends in a blank, or if the last column is `proteins`. A table without its last line break, or with average masses, is refused too. Each error names a step that helps | `sheet.rs` guesses row names from the first row. The other two are guards against a cut cell and a lost modification |
| K54 | A lab with USIs of 900 bytes is `overloaded` in every try at 200 spectra with `k` = 100. A lower `k` helps | A leaf takes 300 bytes a hit from a lab's node, and 8 MiB a second beyond that, as a guard against a lab that lies |

## What is fixed

FragPipe's `psm.tsv` was refused with a timsTOF's mzML, whose spectra have no scans. Its number now also counts as a place, under the guards that pepXML has: the spectrum has no scan of its own, and its precursor and charge are the row's. The case `fragpipe-with-timstof-mzml` shows it.

## Tests

`maxquant_tmt_table_is_refused.py`, `sound_tables_are_refused.py`, `lab_with_long_usis_is_rationed.py`, and four cases. [`run_cases.py`](../../checks/probes/readers/run_cases.py) runs the cases, and `testdata/file-cases/open.txt` lists them as expected to fail.
