# F363: a run whose name is not ASCII did not find its identifications

Found by a tester of the clients.

## How it showed

`HeLa_1µg.mgf` was refused with a pepXML file that names it, with the advice to give it the name that it had. `lab watch` did not pair `Ölprobe.mgf` with `Ölprobe.tsv`
(`checks/probes/readers/run_names_beyond_ascii_find_no_table.py`).

## Cause

- The reader of XML put a `?` for every byte over 127, since its parser takes only UTF-8 and many files are Latin-1.
- `lab watch` put a table's name in lower case by the rules of Unicode, and a run's name by those of ASCII.

## Fix

- XML is read as UTF-8, and any byte that is not valid there as Latin-1 (`formats/src/transcoding.rs`). To put the same `?` into the file's name would have made one run of `Öl` and `Äl`.
- The URI of a run in mzIdentML and mzTab may escape such letters, as `1%C2%B5g`.
- `lab watch` compares both names in Unicode's lower case. The digests in its state are as they were.

The first two are in the corrected rulebook only.

## Tests

`formats/tests/formats/run_names.rs`, and `a_name_may_have_a_capital_beyond_ascii` in `watch/pairing.rs`.

## Cost

An mzML id with such letters is now printed as it is written, and no longer with `?`.
