# B2: Python and the web page dropped entries that the commands read

Found by the testers of 8bd944f.

## How it showed

Python's MGF reader dropped an entry after a byte order mark, a lost `BEGIN IONS` or markers in lower case, and took the wrong `PEPMASS` and charge
(`checks/probes/clients/python_drops_mgf_spectra.py`). The page dropped mzML spectra that have no MS level.

## Cause

There are three readers, and nothing held them to the same rules.

## Fix

`testdata/odd-files/` has odd files, and what must be read from each. Python's MGF reader was written anew, in `mgf.py`. The files showed more differences, which are mended too:

- Python took a file of prose or of other XML for an empty run, `5_00` for a number, and `CHARGE=2.5` for a charge. It refused mzML spectra without a level.
- The page refused a comment after `PEPMASS` and masses before the first entry, and did not notice a file that is cut in a `BEGIN IONS` or after its last spectrum.
- Neither fell back on the isolation window's target, or noticed zero bytes.

## Tests

`odd_files.rs` in `formats`, `test_an_odd_file_is_read_as_on_the_command_line`, and `test_the_page_reads_the_odd_files_as_the_command_line_does`.

## Cost

Python raises an error for a file with no MGF entry, where it gave an empty answer. One difference is left, and it is not silent: pyteomics stops at an mzML spectrum with two
charge states, where the other readers take the charge as unknown.

## Review

The three MGF readers were compared on some 1,300 files, each with one odd line. None dropped an entry in silence. They still differ on lines that no known tool writes: a charge
that is only in an unusual `SEQ`, such as `PEPK/+3`; blanks that are not ASCII; and a peak that has a `=` in its remark and starts with `+` or `.`.
