# T2, T11, T14: Some faults were never tried

They are open, and are what is left of [the tests that were eased](T1-tests-were-eased.md).

| Id | What is missing |
|---|---|
| T2 | The simulated operator settles a dispute by the receipt of the disputed number, as a real one would. But between two readings of one file, `does_directory_keep_more` counts all the lab's receipts, which is more than `lab settle` shows. Two seeds of 0.5.0 [fail by a fault of the model](../a-million-schedules.md#the-runs-of-050), and one by an inherent limit |
| T11 | Mended: `scripts/plant-bugs` has [run whole on one commit](../a-million-schedules.md#the-planted-bugs), and caught all. Scenes catch some that random schedules never reach |
| T14 | Never checked: the container, a real power cut, and floods over TLS. The lab's simulation now damages ledgers under faults, and `hung_disk_holds_deposits_in_silence` checks `disk_hangs` in `status` |

## Tests

There is none, since these are gaps in the tests. The weekly run of `scripts/plant-bugs` fails for as long as it misses a bug.

## Proposed fix

A review of 0.5.0 proposed this, and has not tried it. Begin with the power cut, on which promise 1 rests.
