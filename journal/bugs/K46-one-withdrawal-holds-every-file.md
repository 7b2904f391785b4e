# K46: After any withdrawal, `lab watch` holds nearly every file

## How it showed

A lab withdrew one library. From then on, the watcher held even a file that shared nothing with it.

## Cause

The withdrawn file was erased, so the watcher passed only a file whose own date showed it to be newer.

## Fix

The lab keeps the [spectrum hashes](../spectrum-hashes.md) of a withdrawn deposit, and the watcher holds the files that have them. The price is that a renamed copy whose peaks were picked anew now passes, as it does by `deposit`.

## Tests

The probe `one_withdrawal_holds_every_later_library`.
