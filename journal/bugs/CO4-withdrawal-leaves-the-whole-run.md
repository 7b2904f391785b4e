# CO4: A withdrawal leaves the whole run on the disk, if its upload without a table was set aside

Found in 0.5.0 by the tester of the core.

## How it shows, and why

- **Promise.** `deposits.md`: "A withdrawal also erases its run's files that are set aside", such as "other conversions of the same file". `unidentified.md`: withdrawals "work as for any deposit". REM-4.
- **It takes** one ordinary fault. `deposit run --keep-unidentified` gets 503 while the directory is down. The run is later deposited with its table, and then withdrawn.
- **What happens.** `withdraw` exits with 0 and says nothing of it, but `log/` keeps all 40 spectra of that run and its name for good. `lab deposits` lists the file as set aside, and offers to send or adopt it. If the first upload had a table, it is erased.
- **Cause.** `is_of_withdrawn_file` in `crates/lab/src/machine/set_aside.rs` requires `own.converted.is_some()`. A run without a table is sent as it is, so its digest is the withdrawn deposit's `converted_from`, which is not looked at.
- **The tester proposed:** Also erase a file whose own digest a withdrawn deposit `was_converted_from`.

## Fix

A withdrawal also erases a file that is set aside if the withdrawn deposit was converted from it.

## Cost

Nothing.

## Tests

- [`withdrawal_leaves_the_whole_run`](../../checks/probes/removals/withdrawal_leaves_the_whole_run.py)
