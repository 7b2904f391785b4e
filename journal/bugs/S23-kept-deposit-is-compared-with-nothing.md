# S23: A deposit that had outlived a replacement was compared with nothing

An independent tester of the lab's fixes found it. It came with a fix of [S15](S15-replacements-after-a-lost-disk.md).

## How it showed

A curator kept a deposit, and withdrew its abandoned replacement. A better table then got 409 with `--replace=1`, and doubled the run with a bare `--replace`.

## Cause

The comparison and the tag of removals took any deposit for replaced that some record names.

## Fix

A live deposit is compared unless a live replacement is about to withdraw it (`lab/machine/recognition.rs`). The tag counts every deposit whose line a curator has closed.
Our first fix left the kept deposit out for as long as the abandoned one was searched too. Now a third reading that replaces either of the two is asked about the other.

## Tests

The probe `kept_deposit_is_compared_with_nothing`.
