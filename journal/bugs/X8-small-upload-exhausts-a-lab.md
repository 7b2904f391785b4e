# X8, X11: A small upload takes a lab past its memory, or fills its disk

They were found by an independent tester of stress and bad input. They are open.

## How it shows

- X8: a lab with 1 GiB is killed by two tables of 16 KB in gzip, whose header and row end in 8 MiB of tabs. In 0.3.0, a blib of 126 KB with large views did the same.
- X11: a blib of 101 KB, whose rows all name one row of peaks, takes 345 MB of the log.

## Suspected cause

`formats/sheet.rs` keeps two strings for each of any number of columns. Only gzip is held to the limit on expansion, and `formats/sqlite/blib.rs` reads the same arrays for each row.

## Tests

These probes in `checks/probes` are expected to fail, and their controls to pass.

- `floods/small_upload_kills_a_lab.py`
- `floods/libraries_expand_without_bound.py`
