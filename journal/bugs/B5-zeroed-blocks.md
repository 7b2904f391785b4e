# B5: zeroed blocks dropped spectra without a word

Found by the testers of 8bd944f.

## How it showed

A file with a block of zero bytes, as a crash leaves it, passed `inspect` and lost the entries under the block. In MGF and MSP, one entry's peptide got a later
entry's peaks (`checks/probes/readers/zeroed_blocks_drop_spectra_silently.py`).

## Cause

Zero bytes were accepted in any text that no reader parses: a comment, a title, a survey scan's array, a table's cell.

## Fix

A zero byte in any text or XML file now ends the reading, and `--skip-invalid` does not excuse it, since nobody can say how many entries are lost. The check lies below
all the formats, in `lines.rs` and `xml.rs`.

A lab must still be able to restore what an earlier release took. It reads such a file
by the original rules ([F69](F69-restore-changes-old-peptides.md)). Saved deposits are searched from the lab's log, and are never parsed again.

## Tests

`zero_bytes_anywhere_in_a_text_are_fatal` puts a hole at every place of every format. `a_damaged_file_that_was_once_taken_can_still_be_restored` covers the restore.

## Cost

A file with a stray zero byte in a title is refused too. `tr -d '\0'` mends it.

## Review

A blib was still open to it. SQLite has no checksums, so zeroing the last page of a long row made its intensities 0 without a word. An uncompressed array with 200 zero bytes
in a row now makes its entry faulty. `no_zeroed_page_changes_an_entry_in_silence` zeroes each page in turn. A writer that never compresses, and lists 50 intensities of 0 in a row, is refused too.
