# TR5: A lab that misses one request for marks hides a correction from a run with `--where`

It is open. Found at 952be189 by the tester of that commit's fixes.

## How it shows, and why

- **Promise.** BRIEF-3, and the fix of JN20: such a run is uneven if a context is corrected while it runs.
- **It takes** a correction during the run, and a lab that stalls at the request for marks before the first batch or after the last. It answers every batch.
- **What happens.** 200 of 600 spectra have their hit. The run is `complete`, has no `uneven_coverage` and no warning, and exits with 0 under `--require-complete`. Without the stall it warns.
- **0.5.0** never notices the correction (JN20).
- **Cause.** `FilterWatch::note` in `crates/client/src/corrections.rs` compares only the labs that gave both marks, and `watching_filter` does not ask which covered labs gave none. From the code, `seen`, `lookup --fasta` and Python share that.

## Proposed fix

Hold the marks against the run's coverage. Ask a silent lab again at the end, and call the run uneven, with the lab's name, if either mark is still lacking.

## Tests

[`short_stall_hides_a_correction`](../../checks/probes/clients/short_stall_hides_a_correction.py) is expected to fail.
