# R20, L7, R21, R24, K54: Sound files are refused

Found by independent testers of files (R20, R21, R24) and of clients (L7). K54 was recorded with [the dialects](../dialects.md) and [the ration of hits](../review.md). They are open.

| Id | How it shows | Cause, by reading `formats/src` |
|---|---|---|
| R20 | FragPipe's `psm.tsv` with a timsTOF's mzML gets "is the table from another run?". So do runs with ids `index=N` or `spectrum=N`, pepXML with a Waters run, and an MGF with `SCANS[0]=`. But for Waters, pepXML works | The engine numbers such spectra by their places, and only `identifications/pepxml.rs` makes a `Reference::Ordinal`. For Waters, `record.rs` takes a function's scan for the run's |
| L7 | MaxQuant's table of a TMT run gets the same error, although the label is named. `--column precursor_mz=none` helps, and nothing says so | MaxQuant leaves the labels out of `m/z`, as in all 200 rows of a public evidence table. `identifications/tsv.rs` drops that m/z only for `Labeling state` |
| R21 | MS2PIP's dlib is called damaged | It gives the number of peaks in `MassEncodedLength`, and `sqlite/dlib.rs` demands bytes |
| R24 | `--preset massive-kb` refuses the first 58 entries of MassIVE-KB's own file. Three are wrong in the file | They list an acetyl, and their precursors carry the N-terminal label too, up to 0.1 Da off. `peptide/massive_kb.rs` labels only a free N-terminus, within 0.05 Da |
| K54 | R's row names are not seen if they are words, if the first row ends in a blank, or if the last column is `proteins`. A table without its last line break, or with average masses, is refused too. Each error names a step that helps | `sheet.rs` guesses row names from the first row. The other two are guards against a cut cell and a lost modification |
| K54 | A lab with USIs of 900 bytes is `overloaded` in every try at 200 spectra with `k` = 100. A lower `k` helps | A leaf takes 300 bytes a hit from a lab's node, and 8 MiB a second beyond that, as a guard against a lab that lies |

## Tests

`maxquant_tmt_table_is_refused.py`, `sound_tables_are_refused.py`, `lab_with_long_usis_is_rationed.py`, and five cases. [`run_cases.py`](../../checks/probes/readers/run_cases.py) runs the cases, and `testdata/file-cases/open.txt` lists them as expected to fail.
