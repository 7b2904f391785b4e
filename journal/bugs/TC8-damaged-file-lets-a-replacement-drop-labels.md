# TC8: With one damaged copy, `--replace` without a table erases a run's labels on every node

Found in 0.5.0 by the tester of the core.

A labelled run's file was lost or damaged at one node, which had not noticed. A bare `--replace` without the table then passed there, and the whole copies at the other nodes were erased.

## Cause

The scans came from the tables of hashes, and a file whose manifest could not be read counted as having no labels. An adoption likewise left such a file out of its questions.

## Fix

A manifest that cannot be read is an error (`Library::manifest`). The upload gets 503, and the machine hears of the file and fetches it again. An adoption leaves out only the files that the log no longer holds.

## What it cost

One more try of such an upload.

## Tests

- The probe [`damaged_file_lets_a_replacement_drop_labels`](../../checks/probes/removals/damaged_file_lets_a_replacement_drop_labels.py)
- `a_comparison_notices_that_a_deposits_file_has_gone_although_its_hashes_are_there` in `crates/cli/tests/custody/hashes.rs`
