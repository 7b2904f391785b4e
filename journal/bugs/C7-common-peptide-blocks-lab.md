# C7: standard searches for a very common peptide kept a lab from everybody else

Found by the testers of 8bd944f.

## How it showed

One batch every 3 s, with peaks at the edge of the tolerance of a peptide with 60,000 replicates, held a guarded lab's ordinary threads.
`checks/probes/floods/standard_search_of_common_peptide_blocks_lab.py` shows it.

## Cause

A search's cost was judged by its options alone, and its real cost also depends on what the lab holds.

## Fix

Each part of an ordinary job has an allowance of processor time, in proportion to the work that its options call for. That is the work by which a
gateway ranks a researcher, so whoever stays within it is shed fairly. A job that overruns starts again on the costly threads, and so do
its researcher's other searches for 10 s. If the job was shared by several researchers, each request is first tried alone.

The lab tells its leaf with an empty reply, so that the leaf does not take the wait for overload and shed the others.

## Tests

`a_standard_search_that_overruns_is_set_aside_and_still_answered`, in `lab/src/serving/search_job/tests/fairness.rs`.

## Cost

Two readings of the thread's clock for each part. The work done before an overrun is lost, which is about 0.2 s on each thread in a small lab, once in 10 s.
A search that was moved is not cancelled when its client hangs up, but runs until its deadline at the latest.

## Review

Honest full batches were sent to a lab with the candidates of 20 million spectra, also while it had a quarter of a core, and all were covered and right.
That lab had the allowance of 600,000 spectra, and the build was a slow one. In one run of two a batch was set aside, and it too was in time.
A budget is charged when a frame arrives, so a job that starts again is not charged again. A replaced job never finishes its own parts, and so never replies.

A researcher could still stay just within the allowance. That was [F100](F100-bursts-within-the-allowance.md).
