# W602: A lab that learns of half a million retirements at once is `stalled` for 10 s

Found by `listing_deposits_stalls_lab`, which can no longer be staged. It is open. It costs coverage and no hit.

## How it shows

A lab starts, and learns that the administrator has retired 525,600 of its deposits. From 5 to 15 s after it is first covered, about three in four searches call it `stalled`. It is then covered throughout the next 45 s.
That was so in all four runs at 14b2d6fc. One run at 5097b25a had no stall, and one on 0.4.0 had the short one of [W100](W100-old-lab-stalls-after-its-start.md).

## Suspected cause

A profile has the lab's one async thread inserting marks, hashing them, and building the tip's standing withdrawals (`links.rs`, `standing_withdrawals.rs`). Those came with the fix of W495, and are made for all retirements in a few turns.
A second profile of 0.5.0 has no single hot spot: `ChainUpkeep::close_retired` closes every link in one turn, and `end_links` ends them all in another.
Slices would end the stall. We have not built them, since a node would then know of a retirement whose links are still open, and the simulation has no such state.
We have not measured whether a later start stalls too.

## Tests

[`mass_of_retirements_stalls_a_lab`](../../checks/probes/coverage/mass_of_retirements_stalls_a_lab.py) is expected to fail. In its first run 307 of 746 searches called the lab `stalled`.
The probe of E7 and W100 ends as not staged, so nothing now shows that a long list leaves searches alone.

## Proposed fix

A review of 0.5.0 proposed this, and has not tried it. Do that work in slices, or on another thread.
