# TH4: With lost hashes, withdrawn scans come back unasked if either deposit is part of a replacement

Found by the tester of the fixes of copies.

It takes the move of TO5, without `withdrawn-hashes/`, and one of two things. A clean version had replaced the withdrawn library, as the lab advises. Or the upload replaces some other deposit (`replacement`).

In the first case nobody is asked anything, so nobody learns of the loss, and a plain upload of the patient's scans gets 201. In the second, a library that was merged with those scans is saved. All 50 have hits again.

0.5.0 has it too, as a part of TO5.

## Cause

Both are in `lab/machine/verdict/copies.rs`. `may_be` begins with `!self.is_replaced(..)`, although the replacement lacks the scans for which the deposit was withdrawn. `judge_copies` drops all of `possible` if `replaced.is_some()`, since "files that are one deposit are none of the others", which is false of a merged library.

## Fix

A replaced deposit whose hashes are lost is excused only if no curator took it back. A replacement is asked about every such deposit but its target.

## What it cost

In a lab that has lost hashes, a replacement needs `--new` too.

## Tests

- The probe [`lost_hashes_do_not_stop_every_upload`](../../checks/probes/removals/lost_hashes_do_not_stop_every_upload.py), also with `replacement`
- `a_replacement_hides_no_loss_of_hashes` in `crates/cli/tests/custody/hashes.rs`
