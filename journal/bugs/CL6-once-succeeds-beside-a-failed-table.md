# CL6: `lab watch --once` exits with 0 although a run is held, or its file or table is cut off

Found in 0.5.0 by the tester of the clients.

## How it shows, and why

- **Promise.** archives.md: `--once` "exits with 1 if any has failed or is held".
- **It takes** a table that was cut off in a copy, a gzipped run that is cut early, or `--prefiltered` with two tables of a run.
- **What happens.** The run is not deposited. One line says "the file is truncated" or "its run is held", and the command ends with "0 have failed, and 0 are held" and exit 0. A script takes the archive for deposited.
- **Cause.** `Watcher::sum_up` in `crates/cli/src/commands/lab/watch/mod.rs` counts only refused uploads, failed tools and `Content::Unreadable`. `left_for` in `folder.rs` makes any faulty file `Content::Other`, like a stray note, and `Run::obstacle` in `pairing.rs` gives a plain `Step::Leave`.
- **The tester proposed:** Let a `Leave` say whether it is a failure or a hold: a file that is named like a run, or a table that is recognised and faulty, has failed.

## Fix

A file that is left says whether it has failed or is held. A faulty file of spectra has failed. So has a faulty table, if it is named after a run that has no other, or if it is named after none while a run waits for one.

## Cost

`--once` exits with 1 in those cases.

## Tests

- [`once_succeeds_beside_a_failed_table`](../../checks/probes/watch/once_succeeds_beside_a_failed_table.py)
- `a_faulty_file_has_failed_only_if_a_run_goes_without_it` in `crates/cli/src/commands/lab/watch/pairing/tests.rs`
