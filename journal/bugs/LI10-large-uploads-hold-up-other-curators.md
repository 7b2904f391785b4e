# LI10: One curator's large files hold up every other curator

It is fixed. Found in 0.5.0 by the tester of the limits.

## How it shows, and why

- **Promise.** `limits.md`: "No single client can stop a gateway, a lab or the registrar for the others", and each curator has two places of their own.
- **It takes** two or more large uploads at once.
- **What happens.** Beside eight files of a million spectra, another curator's `deposit` of one spectrum took 28 s, and 32 s in a second run. If the eight come one after the other, it takes 1.7 s at most. The wait is that of all the files ahead, and a curator may queue 32 of 64 GiB each.
- **Cause.** `MAX_PARSERS` is 2, and `CuratorApi::parsers` (`crates/lab/src/curators/context.rs`) is one queue for all curators. A large file keeps its turn until it is written and indexed (`saving.rs`). `lab log` waits there too (`searches.rs`).

## Fix

`curators/parsers.rs` keeps one more parser for files under 8 MiB, and for `lab log`. Of the files that wait, only one of each curator stands in the queue, so curators take turns.
We did not hold a curator to one large parser, since that would halve the rate of an archive that comes by itself.

## Tests

`one_curators_large_files_hold_up_no_small_one_and_take_turns_with_anothers`, and the probe.

## Cost

One more small file can be read at once. A large file still waits for those that are being read, and for one of each other curator.
