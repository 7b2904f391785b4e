# F426: an mzML that was damaged in the middle counted as cut off

Found by a tester of the clients.

## How it showed

An mzML had lost one quote. It was reported as cut off, so `--skip-invalid` used the spectra before that place and dropped all the others. Malformed XML is promised to be refused.

## Cause

After an unbalanced quote, every later `>` lies inside quotes. So the tag runs to the end of the file, just as in a file that ends inside a tag.

## Fix

By the corrected rules, unclosed markup is a cut only if no end tag follows its start (`is_cut_off` in `formats/src/xml.rs`). Otherwise the file is malformed, and the error gives the byte.

## Tests

`a_quote_that_is_lost_anywhere_in_xml_is_no_cut` in `damage.rs`. `a_tag_that_swallows_the_rest_of_a_run_is_a_cut` in `original_rules.rs` gives both readings.

## Cost

A file that is cut off inside a comment that holds an end tag is now refused whole.
