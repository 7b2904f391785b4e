# F207: `identify` loses a slow lab as soon as it has company

This bug is open. The fix of [C6](C6-long-deadline.md) caused it, and is kept, since C6 let any researcher take a lab from all the others for as long as they liked.

## How it showed

One lab had a link of 1 Mbit/s, and another researcher sent two small batches a second. `identify` lacked the lab for 2,000 of 3,000 spectra, and the other researcher in 9 of 32 batches.
Before that fix, neither lost anything. The answers say what they lack, and with `--require-complete` the run is whole in 11.6 s, where it took 4.5 s.

## Cause

Probably this: in company, a wait is measured against the other researcher's one second. The few batches that `identify` keeps in flight stand for long enough to begin a cut, though that queue cannot grow.

## Fix

None has been tried yet.

## Tests

`probes/identify_loses_a_slow_lab_in_company.py` shows it, and is expected to fail.
