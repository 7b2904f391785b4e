# LI10: One curator's large files hold up every other curator

It is open. Found in 0.5.0 by the tester of the limits.

## How it shows, and why

- **Promise.** `limits.md`: "No single client can stop a gateway, a lab or the registrar for the others", and each curator has two places of their own.
- **It takes** two or more large uploads at once.
- **What happens.** Beside eight files of a million spectra, another curator's `deposit` of one spectrum took 28 s, and 32 s in a second run. If the eight come one after the other, it takes 1.7 s at most. The wait is that of all the files ahead, and a curator may queue 32 of 64 GiB each.
- **Cause.** `MAX_PARSERS` is 2, and `CuratorApi::parsers` (`crates/lab/src/curators/context.rs`) is one queue for all curators. A large file keeps its turn until it is written and indexed (`saving.rs`). `lab log` waits there too (`searches.rs`).
- **A sound fix.** Curators take turns, and files below `LARGE_FILE_BYTES` have a parser of their own, as a peer's imports do.
- **Probe.** `large_uploads_hold_up_other_curators.py`.

## Tests

[`large_uploads_hold_up_other_curators`](../../checks/probes/storage/large_uploads_hold_up_other_curators.py) is expected to fail.
