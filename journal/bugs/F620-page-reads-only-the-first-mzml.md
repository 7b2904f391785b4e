# F620: the web page searched only the first of two concatenated mzML files

Found by a tester of the clients' fixes.

## How it showed

Two mzML.gz files were joined with `cat`. The command searched both. The page searched the first, and showed no notice.

## Cause

The page took all that follows `</mzML>` for the index, and passed over it.

## Fix

It begins again at each further `<mzML>`, and that document must have its end too (`web/mzml.js`).

## Tests

`test_the_page_reads_every_mzml_of_a_concatenated_file`.

## Cost

None.

See [F646](F646-page-takes-a-cut-mzml-among-others.md), which has since been fixed.
