# F741: a far lab takes many minutes to record its generated deposits

Found while [F637](F637-up-gives-up-on-a-lab-that-is-recording.md) was fixed. It is open. It costs only time.

## How it shows

A far lab has 30,000 generated deposits. `up` now waits for it, but that took 210 s in one run and over 300 s in the others. The lab's node is idle nearly all that time.

## Cause

The lab sends 128 records in each call, and one call at a time, which took 0.4 s or more. The directory had applied 435 entries before the lab was covered, where 235 calls hold all the records.
By reading, the pass that confirms the lab sends every unpublished record a second time (`final_count` in `directory_gaps.rs`). That has not been traced.

## Fix

None has been tried. Generate fewer and larger deposits.

## Tests

`checks/probes/operating/up_gives_up_on_a_lab_that_is_recording.py` is expected to fail, since it waits only 300 s. `old_lab_restarts_slowly.py` and `restart_rereads_every_record.py` have the same 300 s to be staged, and come close to it.

At 276d06fd the probe passed in its one run, after 352 s in all. Nothing was changed for it, and it is so close to its limit that the bug stays open.

## Proposed fix

A review of 0.5.0 proposed this, and has not tried it. Send and append only what is new.
