# TO5: A move by the guide's list of files forgets the withdrawn scans

Found in 0.5.0 by the tester of the operator's tools.

A lone node moved with the files that the guide named. It then saved a withdrawn library's scans with no question.

## Cause

The list lacked `withdrawn-hashes/`. A library or a plain upload was never asked about a deposit without hashes, even if the ledger knew that it had had some.

## Fix

The guide names the folder. While no node has the hashes of a deposit that is marked as hashed, every upload is asked, and the question says how to restore them.

## What it cost

Such a lab's scripts get 409 until its curator restores the folder, shows the file or waives it. `status` has no finding for it.

## Tests

- The probe [`move_by_the_guide_forgets_withdrawn_scans`](../../checks/probes/removals/move_by_the_guide_forgets_withdrawn_scans.py)
- `a_run_whose_hashes_are_gone_is_asked_about_until_it_is_shown_or_waived` in `crates/cli/tests/custody/copies.rs`
