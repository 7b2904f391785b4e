# TH3: A later version of a library revives withdrawn scans whose peaks were picked anew

Found by the tester of the fixes of copies.

It takes plain use. It is the scene of SU9, but the patient's scans come from another peak picker, with their numbers and times.

By themselves those 50 scans get 409. In a version that is sent with `--replace=2` they are saved with no word, and have hits again.

0.5.0 has it too, as a part of SU9.

## Cause

`has_scans_beyond` in `library/spectrum_hashes/likeness.rs` merges only the columns `EXACT` and `COARSE`. The upload's times are in its column `TIMES`, while stored ones lie among the exact hashes. So the fixes of SU9 and JN14 do not meet.

## Fix

The upload's times are sought among the stored exact hashes of both deposits. Five that only the withdrawn one has raise the question.

## What it cost

Such a replacement reads the hashes a third time. If the target has the same scans without their times, the lab asks although nothing comes back, and `--revive` answers that.

## Tests

- The probe [`later_version_revives_scans_that_were_picked_anew`](../../checks/probes/removals/later_version_revives_scans_that_were_picked_anew.py)
- `scans_that_were_picked_anew_are_beyond_a_deposit_that_lacks_them` in `crates/library/src/spectrum_hashes/tests.rs`
