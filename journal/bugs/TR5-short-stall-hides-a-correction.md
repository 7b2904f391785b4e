# TR5: A lab that misses one request for marks hides a correction from a run with `--where`

Found at 952be189 by the tester of that commit's fixes.

## How it shows, and why

- **Promise.** BRIEF-3, and the fix of JN20: such a run is uneven if a context is corrected while it runs.
- **It takes** a correction during the run, and a lab that stalls at the request for marks before the first batch or after the last. It answers every batch.
- **What happens.** 200 of 600 spectra have their hit. The run is `complete`, has no `uneven_coverage` and no warning, and exits with 0 under `--require-complete`. Without the stall it warns.
- **0.5.0** never notices the correction (JN20).
- **Cause.** `FilterWatch::note` in `crates/client/src/corrections.rs` compares only the labs that gave both marks, and `watching_filter` does not ask which covered labs gave none. From the code, `seen`, `lookup --fasta` and Python share that.

## Fix

`FilterWatch::expect` holds the marks against the labs that the run has covered. One that has missed either request makes the run uneven, and a warning names it. That holds for `search`, `seen`, `lookup --fasta`, `identify` and Python. The page calls such a run uneven too. A silent lab is not asked again.

## Tests

- [`short_stall_hides_a_correction`](../../checks/probes/clients/short_stall_hides_a_correction.py)
- `a_covered_lab_that_misses_either_mark_is_in_doubt` in `crates/client/src/corrections.rs`

## Cost

Such a run is called uneven even if nothing was corrected.
