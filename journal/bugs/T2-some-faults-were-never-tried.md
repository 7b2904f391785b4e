# T2, T11, T14: Some faults were never tried, and a checker misses a planted bug

They are open, and are what is left of [the tests that were eased](T1-tests-were-eased.md).

| Id | What is missing |
|---|---|
| T2 | The simulated operator settles a dispute by the receipt of the disputed number, as a real one would. But between two readings of one file, `does_directory_keep_more` counts all the lab's receipts, which is more than `lab settle` shows. Two seeds of 0.5.0 [fail by a fault of the model](../a-million-schedules.md#the-runs-of-050), and one by an inherent limit |
| T11 | `scripts/plant-bugs` has not run whole on one commit. [It ran in parts](../a-million-schedules.md#the-planted-bugs), and the two bugs that it missed before 0.4.0 are caught now. Six of its 89 plants have not run, and one was missed in over 9,000 schedules: an epoch that no second node has. Four plants that random schedules reach too rarely must fail a scene or a unit test instead |
| T14 | Never checked: the container, a real power cut, and floods over TLS. The lab's simulation now damages ledgers under faults, and `hung_disk_holds_deposits_in_silence` checks `disk_hangs` in `status` |

## Tests

There is none, since these are gaps in the tests. The weekly run of `scripts/plant-bugs` fails for as long as it misses a bug.
