# JN48: `lab watch --convert` can skip a vendor's file in silence

Found in 0.5.0 by a reading of the journal, the tests and the documents.

## How it shows

**Plain use.** `lab watch --convert` skips a vendor's file in silence if a run of that name was converted by hand, or if another file had its name, length and second.

## Cause

The note of a conversion has no digest.

## Fix

The note has a digest of the vendor's file, which is read again whenever its length or either of its times changes. A run without a note stands only for the file beside it, and then gets a note. In `--output` it fails, until the curator makes an empty note. A note of 0.5.0 is brought up to date if it still fits.

## Cost

Each vendor's file is read once more when it is converted, and once after it has moved. A run that was converted by hand into `--output` needs that answer.

## Tests

- `a_run_stands_only_for_the_file_that_it_was_made_from_or_put_beside` in `crates/cli/src/commands/lab/watch/source_notes.rs`
