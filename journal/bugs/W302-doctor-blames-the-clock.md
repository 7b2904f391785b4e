# W302: `lab doctor` blames the clock for lapsed certificates

A stress test of 0.4.0 found it. It is fixed.

## Cause

It took several replicas' certificates that were out of date for proof of a wrong clock. But those of a mesh's first nodes all end on one day.

## Fix

No other clock can be asked, since no link comes up. So it goes by how long ago they ended. Up to 90 days it finds `certificate`, with the steps to take, and gives this machine's date in case that is wrong.
If they ended earlier, or have not begun, it finds `clock`. A clock that is just over a year ahead therefore gets the first message.

## Tests

`doctor_blames_the_clock_for_lapsed_certificates.py` failed before the fix. `missing_labs_all_read_alike.py` has a clock that is three years ahead.
