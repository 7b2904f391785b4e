# C12: a blocked researcher learnt the bins of a lab that was down

Found by the testers of 8bd944f.

## How it showed

After the tiers had restarted, the lab was covered for a precursor that it lacked and `unreachable` for one that it held.
`checks/probes/access/blocked_researcher_reads_the_bins.py` shows it.

## Cause

A lab tells the tiers whether it blocks anyone, and a lab that had not been heard counted as blocking nobody. Of several paths that were all down, the first to speak was believed.

## Fix

A lab that has not been heard may block anyone, and so is never ruled out. While all its paths are down, the strictest word holds.
The exception in `privacy.md` and the audit's `may_be_unheard` are gone.

## Tests

`only_a_lab_that_is_known_to_block_nobody_is_ruled_out_by_its_bins`, in `search/tests/search/choice_of_path.rs`.

## Cost

A lab that is down when all the tiers above it restart, or that has never started, is missing from every answer, and not only from those that touch its bins.

## Review

No document promises that a lab which is down is covered, and `up` waits for every lab, also an empty one. The audit lost an excuse, and so is stricter.
