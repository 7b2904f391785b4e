# F367: Python and the web page read some mzML otherwise than the commands

Found by a tester of the clients.

## How it showed

| The file | What happened |
|---|---|
| A term has the right accession and another name | Python searched the window's target, or an MS3 spectrum, in silence |
| A piece is missing in the middle | The page passed over five spectra in silence |
| One spectrum has two charges, the charge `2.0`, or a faulty array | Python refused the whole file, even with `skip_invalid` |
| Arrays are truncated and have zlib | Neither read them |
| Several gzip files are joined | The page stopped after the first, with an error |

## Cause

Python left mzML to pyteomics, which goes by names and ends at the first fault. The page cut the spectra out of the text, and ignored what lay between them. The browser unpacks only one member of a gzip file.

## Fix

Python has a reader of its own (`mzml.py`), as for MGF, and looks up the terms of pyteomics' spectra by accession. The page refuses half a spectrum between two others, and unpacks member after member (`gzip.js`).

## Tests

Seven new files in `testdata/odd-files`, to which all three readers are held, and `test_the_terms_of_pyteomics_spectra_go_by_their_accessions`. They hold the cases that first showed it.

## Cost

The package no longer installs pyteomics. Arrays with zstd were still read by the commands alone ([F428](F428-zstd-arrays-outside-the-commands.md)).
