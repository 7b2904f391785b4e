# W100: A lab with half a million records is `stalled` for a moment after its start

It is fixed. It was found when the probe of E7 could not be staged, and costs coverage and no hit.

## How it shows

A lab has 525,600 records. About 10 s after it is first covered, it is `stalled` for about half a second, in which its one async thread is busy. That was so in five of five runs on 0.4.0, and not in one run on 0.3.0.

## Cause

A backtrace of 0.4.0 showed `chores::names` copying every record. That copy was removed, but the next two runs had starved cores, and so still had stalls.

## Tests

The control of `listing_deposits_stalls_lab` showed it. On cores of its own, that probe has since passed three times of three, with all 862 searches of its control covered.
