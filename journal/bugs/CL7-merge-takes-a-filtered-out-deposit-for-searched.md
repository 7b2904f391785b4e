# CL7: A merge calls a positive sample `not_detected`, if a context was corrected between runs with `--where`

Found in 0.5.0 by the tester of the clients.

## How it shows, and why

- **Promise.** studies.md: `not_detected` means that a lab which this file covered holds a specific peptide, and otherwise the state is `not_searchable`. If the runs "covered different labs or deposits", the merge "names each such lab in a warning, and under `coverage_differences`".
- **It takes** plain use: one process for each sample with `--where`, as in the guide's pipeline, and a curator's `lab context` between two of them. The same `--as-of` does not help.
- **What happens.** Both samples have the virus. The second was not searched against the only deposit that has it, and its own run rightly says `not_searchable`. The merge turns that into `not_detected`, says `complete` with no difference of coverage, and exits with 0 under `--require-complete`. A joint run would have noticed the correction, and searched again.
- **Cause.** `saved::Head` (`crates/client/src/identification/saved.rs`) keeps no filter marks, although each run has fetched them. So `note_differences` in `merging.rs` compares only counts, and `Holding::is_within` in `reference.rs` lets one run's holding stand for another's file.
- **Probe.** `merge_takes_a_filtered_out_deposit_for_searched.py`

## Fix

Each saved file and each holding has the lab's mark of the deposits that the filter kept. A holding counts only for files with the same mark. A merge names a lab whose marks differ, and is uneven. A run without a mark, such as one of 0.5.0, is like no other. The look-up asks for the marks again, since a correction can fall between it and the search.

## Tests

- [`merge_takes_a_filtered_out_deposit_for_searched`](../../checks/probes/identification/merge_takes_a_filtered_out_deposit_for_searched.py)

## Cost

A merge of filtered runs of 0.5.0 warns of each lab, and may say `not_searchable` more often.
