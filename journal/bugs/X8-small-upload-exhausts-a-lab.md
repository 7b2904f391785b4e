# X8, X11: A small upload took a lab past its memory, or filled its disk

They were found by an independent tester of stress and bad input.

## How it showed

- X8: a lab with 1 GiB was killed by two tables of 16 KB in gzip, whose header and row end in 8 MiB of tabs. In 0.3.0, a blib of 126 KB with large views did the same.
- X11: a blib of 101 KB, whose rows all name one row of peaks, took 345 MB of the log.

## Cause

Each limit was on one thing, such as a line, an array or a statement, and only gzip was held against the size of the file. `formats/sheet.rs` kept two strings for each of any number of columns.
The same mistake was in three more places. Packed arrays of mzML, mzXML and both databases multiplied gzip's ratio by their own. Entries could share rows of proteins or modifications.
And [the limit on a statement](X7-looping-database-stops-all-deposits.md) stopped 60 large views, but not thousands that were each just within it.

## Fix

`formats/expansion.rs` keeps one account for a file. All that its entries unpack, or read from a database (`sqlite/metered.rs`), is held to the ratio that gzip has, against the file's own bytes.
A row may have 100,000 cells. A schema may have 1 MiB, which is measured before SQLite parses it.
The first version missed three ways to spend time without output: a long column that SQLite only passes over, a long key in an index, and mzML's groups of parameters. Now whole rows and groups count, and a key may have 8 KiB.

We first meant to count the peaks of finished entries. A faulty entry has none and costs as much, so the decoders count. SQLite's `hard_heap_limit` was rejected, since it holds for the whole process, and one file could make another fail.

## Tests

`formats/tests/formats/expansion.rs`, and the probes `small_upload_kills_a_lab.py` and `libraries_expand_without_bound.py`. The tests on real files are unchanged.

## Cost

A file beyond these limits is refused. The time of the counting was not measured. An upload may still become 500 times its size, and 64 MiB more.
An attribute set of mzSpecLib is not counted each time that it is named, but its few values have 8 KiB at most.
