# U1, U2, K7, K8: `lab watch` revives a withdrawn run, or sends a declined one

They were found by independent testers of the clients and of the known issues. K8 is what [F822](F822-watch-overlooks-a-forgotten-deposit.md) left. They are open.

## How it shows

- U1: a run is withdrawn while the watcher sends a renamed copy. The copy is saved unasked. No fault is needed.
- U2: while the lab is down, a curator approves a held file, and then declines it. When the lab is back, the watcher sends it.
- K7: a copy of a withdrawn run passes for newer if the instrument's clock was over a day fast, or the watcher's was slow.
- K8: a deposit comes and goes between two looks of the watcher, which are ten minutes apart. After the lab, the directory and the gateways have gone back to a backup, the watcher sends it.

## Suspected cause

The watcher looks for withdrawals and reads the answers only before it sends (`cli/commands/lab/watch/sending.rs`), and does not tell the lab what it saw. The lab compares its files only with deposits that are not withdrawn. For K7, `watch/rule/mod.rs` compares `startTimeStamp` with its own clock.

## Leads

The watcher could send the era and the count of removals that it judged by, and read the answers before each attempt. K7 needs a hash of each run's stamp in its record, and so a new level.

## Tests

These probes in `checks/probes` are expected to fail, and their controls to pass.

- `watch/watch_revives_a_run_withdrawn_during_its_upload.py`
- `watch/watch_sends_a_declined_file.py`
- `watch/wrong_clock_revives_a_withdrawn_run.py`
- `watch/watch_revives_a_run_that_it_never_saw.py`
