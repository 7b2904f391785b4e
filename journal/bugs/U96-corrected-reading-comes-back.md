# U96: A withdrawn wrong reading comes back once it has been corrected

## How it showed

A reading by a wrong column was withdrawn, and corrected with `--replace=1`. The first command, with one more row, published the withdrawn peptides beside the right ones.

## Cause

The live replacement raised a question only if the upload had half of its peptides. Asking always caused [U110](U110-corrected-run-takes-its-neighbour.md).

## Fix

The lab compares [spectrum hashes](../spectrum-hashes.md), in which peptides do not count.

## Tests

The probe `corrected_reading_comes_back`.
