# D12: one failed start of a thread left a lab `overloaded`

Found by the testers of 8bd944f.

## How it showed

This is the second of two faults of D12. A lab could not start a thread for a moment, and then refused all large batches until it was restarted.
`checks/probes/storage/failed_thread_start_wedges_lab.py` shows it.

## Cause

The job stayed in the queue with no thread to take it. Every later job was refused for the age of that one, before a thread was tried again.

## Fix

When a pool has no thread and cannot start one, it refuses what is queued at once. So a job never waits without a thread.

## Tests

`a_thread_that_cannot_start_costs_only_the_job_that_needed_it`, in `lab/src/serving/search_job/tests/fairness.rs`.

## Cost

None.
