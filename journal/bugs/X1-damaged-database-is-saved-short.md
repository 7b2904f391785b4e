# X1, M6: A damaged or unfinished database was saved short, or with its decoys

It was found by an independent tester of hostile input, and one who compared the code with outside references.

## How it showed

A dlib with one zeroed sector got a receipt, and lacked targets or had decoys. Of a blib whose writer was still open, 100 of 150 entries were saved (M6).

## Cause

A query passes over rows that a damaged page has lost, and nothing checked the trees. Nothing looked for the write-ahead log either.

## Fix

The reader runs `PRAGMA quick_check` on the whole file first. A check of single tables would miss pages that no tree reaches any more, so it serves only where another table has SQL of its own to run.
`integrity_check` would evaluate the file's indexes on expressions. So we use the quick one, and never read through the file's own indexes.

`formats::open` refuses a database that has a live `-wal` or `-journal` file. A lab that gets only the main file by HTTP cannot tell, since those bytes are a sound, earlier state of the database.

## Tests

`databases.rs` zeroes every sector of a dlib, and writes every page over every other. It is staged by `zeroed_sector_of_a_dlib_passes.py` and `blib_loses_its_write_ahead_log.py`.

## Cost

One more pass over the file. With the reading of accessions, `inspect` of a real dlib of 16 MB took 0.48 and 0.58 s of CPU in place of 0.30 and 0.47 s, in a debug build on a busy machine.
