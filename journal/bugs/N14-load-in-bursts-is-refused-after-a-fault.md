# N14: A heavy load that comes in bursts is still refused long after a fault

An independent tester of overload found it. It is open, and is what the cure of [F1240](F1240-busy-labs-get-no-surge.md) has left. No answer is wrong.

## How it shows

One researcher sends eight batches of 50 spectra together, twice a second, over links of 3.6 Mbit/s, and all are good. After 10 s of slow links, 17 to 43% get 429 from 5 to 29 s after the fault.
0.3.0 has that too. At 3.8 and 4 Mbit/s the refusals last 5 to 13 s, and before the cure they lasted 3 to 4 s, in one run each.

## Cause

This is from reading. While the heavy quota refuses anything, it aims at 0.055 over the delay of idle labs, and not at 0.24. A burst's own delay lies between the two.
So each burst ends the calm, the quota stays small, and it refuses again. The strict aim is what protects people beside whole runs, so it cannot simply go. No fix has been tried.

## Tests

`checks/probes/overload/load_in_bursts_is_refused_after_a_fault.py` is an expected failure. It passed three runs of three after the fix of [N13](N13-crowd-of-small-batches-is-never-refused.md), which does not touch this cause. We do not know why.

## Proposed fix

A review of 0.5.0 proposed this, and has not tried it. Judge the delay between bursts.
