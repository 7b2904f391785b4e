# F930: `lab watch` doubled a renamed copy of a run that was deposited by hand

It was a documented limit of the watcher.

## How it shows

A curator deposits a run or a library with `deposit`. A copy under another name then comes into the watched folder, with another table, other flags, another format or only other line ends.
The watcher deposited it without a question, so its spectra were searched twice.

## Cause

The watcher compared spectra only with those of files that it had read itself. Of the lab's other deposits it knew the names and the digests.

## Fix

The watcher sends `only_new`. The lab then compares the file's spectra with a sample of every deposit that it holds, and asks if it finds one. The watcher holds the file for `lab approve`.
[The entry](../copies-by-their-spectra.md) has the options, and what no comparison can tell.

## Tests

`renamed_copies_of_what_was_deposited_by_hand_are_held_and_a_replicate_is_not` in `cli/tests/operating/held_files.rs`.
