# CL1: Two `lab watch --convert` on one folder deposit a run with another run's spectra, or half of its own

Found in 0.5.0 by the tester of the clients.

## How it shows, and why

- **Promise.** archives.md: a command's runs are moved into sight "once it has succeeded ... and are named after the run. So a command that was interrupted leaves nothing half done, and none runs twice for one file". SAV-6: a deposit is all or nothing.
- **It takes** a second `lab watch` on the folder while the first converts a file: a timer that starts `--once` again, or a curator who runs it by hand beside the service. No fault is needed, and nothing warns against it.
- **What happens.**
  - If a vendor's file that sorts earlier has come meanwhile, the first watcher takes the *second's* output for its own, and renames it. `patient9.mgf` is deposited with the scans of `blank1.raw` (and would get patient9's row of an SDRF file). The real run is never converted or deposited, since its note says that it is done.
  - If the second is stopped with Ctrl-C, the first takes its half-written file: 15 of 40 spectra get a receipt. The project's own `bruker_to_mgf.py` would leave such a file too, since it writes entry by entry and flushes as it ends.
  - In both cases the first watcher and every later `--once` print "0 have failed, and 0 are held", and exit with 0.
- **Cause.** `Tools::run` in `crates/cli/src/commands/lab/watch/tools.rs` uses one fixed folder, `.spectramesh-watch-LAB.unfinished`, removes and remakes it before each job, and `run_in` takes whatever lies under that *path* once its own command has ended. `name_for` renames any run file to the job's name. The watcher takes no lock, unlike `follow` and `identify`. `--search` has the same folder, and a command that outlives a killed watcher writes into the next job's folder.
- **The tester proposed:** Give each job a folder with a name of its own, and clear only those whose owner is gone. Also lock the state as `follow` does, but do not rest on that alone, since shares may lack locks and a command can outlive its watcher. Move the result with a rename that does not replace.

## Fix

Each command gets a folder with a random name. A watcher holds a lock in its own, and removes another only if it can take that one's lock. A wrong removal could only fail a command.

## Cost

Two watchers may both convert one file, and the slower then reports that the run is there already. On a share without locks, the folders of killed watchers stay.

## Tests

- [`second_watcher_swaps_converted_runs`](../../checks/probes/watch/second_watcher_swaps_converted_runs.py)
- `a_folder_is_never_shared_and_is_removed_only_once_its_watcher_is_gone` in `crates/cli/src/commands/lab/watch/scratch.rs`
