# S24: An abandoned replacement published a disease that had been removed

An independent tester of the lab's fixes found it. It is what the fixes of S9 and [S15](S15-replacements-after-a-lost-disk.md) left between them.

## How it showed

A `--replace` failed. The curator kept the old deposit, and removed its disease. The abandoned file then became a second deposit, which a search for that disease found.

## Cause

Only a replacement that takes over inherited, and that of a kept deposit does not.

## Fix

It inherits too, until it is published (`lab/machine/inheritance.rs`). From then on the two are corrected apart. It costs nothing.

## Tests

The probe `abandoned_replacement_brings_a_removed_disease_back`.
