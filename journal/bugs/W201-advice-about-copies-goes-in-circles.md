# W201: The advice about copies went in circles, and named no file

## How it showed

A file had scans of deposits 1 and 2. With `--replace=1` the lab advised `--replace=2`, and with that `--replace=1`. After `beside=1` it advised `beside=2`, though a parameter may be given only once.
When `deposit` had several files, the question did not say which one it was about.

## Fix

The question is worded with the answer that was given, and the command puts the file's name before it.

## Tests

`custody/copies.rs` has one for the advice, and one for the name.
