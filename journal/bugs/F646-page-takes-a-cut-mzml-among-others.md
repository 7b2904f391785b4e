# F646: the web page does not notice every cut in concatenated mzML files

Found by a tester of the fix of [F620](F620-page-reads-only-the-first-mzml.md), which did not cause it.

## How it shows

An mzML that was cut between two spectra was joined to a whole one. The page searched what was there, and gave no notice. Nor did it if a whole file was followed by one that was cut before its `<mzML>`.
The command refuses both as cut off.

## Cause

`web/mzml.js` looks for a further `<mzML>` only once a document has ended, so the second one's end passes for the first's. It passes over all else that follows an end.

## Fix

One pass of its own, `wholeDocuments`, follows the declarations and the roots' tags. Every document must end before the next begins, and only white space, comments
and instructions may follow an end. That is the command's rule. Each document also starts without parameter groups, which is [F653](F653-joined-mzml-inherits-parameter-groups.md) on the page.

## Tests

`checks/probes/clients/page_takes_a_cut_mzml_among_others.py`, and `test_the_page_reads_every_mzml_of_a_concatenated_file`, which joins whole and cut files in both orders, plain and indexed, in pieces of five sizes.
