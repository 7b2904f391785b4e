# CL11: A watched run does not get its labels by itself, and approving it doubles the run

Found in 0.5.0 by the tester of the clients.

## How it shows, and why

- **Promise.** unidentified.md: "When the run's table comes, it replaces that deposit without asking, unless it was withdrawn. Runs that were deposited without the flag are held, and `lab approve` replaces them with whole ones." replacing.md: if the files give the same entries, nothing changes.
- **It takes** plain use of `lab watch --keep-unidentified`: (a) the engine writes its table's header first, and its rows over `--settle` later; (b) the run is gzipped before its table comes; or (c) an old run's table has been written over, as Sage does.
- **What happens.** The run is held. After `lab approve` the lab has it twice, so every sighting counts double. In (a) the empty table first "replaces" the deposit with the very same entries.
- **Cause.** `judge` in `crates/cli/src/commands/lab/watch/rule/mod.rs` takes only a deposit that was made of the run *alone* for unlabelled, though the list shows that it has no label (a). The lab does not take `replace=known` for a gzipped run, and `Question::yes` then answers `beside` (b, c).
- **The tester proposed:** Treat any live deposit of this run's content without an identified spectrum as unlabelled, and replace it by number and digest. Send nothing for a table that adds no label. In (c), say that approval keeps both, or leave the run.

## Fix

The watcher finds its own live deposit of the run by the run's content, and replaces it by number. It asks only if that deposit has labels.

## Cost

Nothing.

## Tests

- [`watched_run_never_gets_its_labels`](../../checks/probes/watch/watched_run_never_gets_its_labels.py)
