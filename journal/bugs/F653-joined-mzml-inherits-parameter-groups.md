# F653: joined mzML files share their parameter groups, so spectra can be left out

Found by a tester. 8bd944f has it too.

## How it shows

Two mzML files are joined with `cat`, and each has a `referenceableParamGroup` of one id. The first says MS level 1. The second has no level, and its spectra state level 2 before they refer to it.
`search` leaves out those spectra, gives no notice and exits with 0. If both groups have a level, the later one wins, which is right.

With an error, it also refuses plain arrays whose group said zlib in the first file, and 70 joined files that each have a group of four parameters.

## Cause

`Groups` in `formats/src/mzml/mod.rs` appends to a group whose id it already has, and is not emptied when a new document begins.

## Fix

Groups and instruments are forgotten at each `<mzML>`, and mzXML's at each `<msRun>`. Two neighbours of the fault were mended with it. A last file that was cut just after its declaration, and any other text
after the last end tag, were passed over in silence, and are now errors. Python refused all joined files, and now reads them by the same rule.

## Tests

The four `joined*.mzML` in `testdata/odd-files`, to which all three readers are held, and `checks/probes/readers/joined_mzml_inherits_parameter_groups.py`. 0.2.0 misreads three of the four.

Tried by somebody who did not write it: ten joins of real files, whole, gzipped, cut in the index or with a tail. The command, Python and the page agreed on each. One was wrong in all three, which is [F803](F803-mzml-after-an-mgf-is-passed-over.md).
