# K24: An XML file on one line that was joined to an MGF was passed over

It was found by an independent tester of the known issues.

## How it showed

After `cat a.mgf b.mzML`, the commands took the MGF's spectra and said nothing of the others, unless each tag had a line of its own.

## Cause

[F803's fix](F803-mzml-after-an-mgf-is-passed-over.md) looked only at the start of a line, and only if the line had no `=`.

## Fix

`is_of_a_joined_file` looks at the whole line, and also knows the header of a table of fragments. MGF, MSP and mzSpecLib all ask it.

Its first form searched every line three times, comments too, and the test with a bomb of comments then timed out. It now skips comments, and looks only at each `>`.

## Tests

`a_file_of_another_format_is_never_passed_over` in `joined_files.rs`. It is staged by `xml_on_one_line_is_passed_over.py`.

## Cost

None.
