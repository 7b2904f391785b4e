# F455: a cut XML file with a byte order mark was refused as malformed

Found by a tester of an earlier fix.

The fix of [F426](F426-damaged-xml-counts-as-cut-off.md) caused it.

## How it showed

An mzML began with a byte order mark, and was cut off inside an end tag. `search --skip-invalid` refused it, instead of using the spectra before the cut.

## Cause

The parser does not count the mark's three bytes, but the reader that notes the last end tag did. So the cut tag seemed to have swallowed an end tag, which was its own start.

## Fix

Neither counts the mark (`Tracked` in `formats/src/xml.rs`).

## Tests

`a_byte_order_mark_does_not_make_a_cut_malformed` in `damage.rs`, and `checks/probes/readers/cut_xml_with_a_bom_is_malformed.py`.

## Cost

None.
