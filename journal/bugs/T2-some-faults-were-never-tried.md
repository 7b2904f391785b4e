# T2, T11, T14: Some faults were never tried, and some checkers miss a planted bug

They are open, and are what is left of [the tests that were eased](T1-tests-were-eased.md).

| Id | What is missing |
|---|---|
| T2 | The simulated operator settles a dispute by the receipt of the disputed number, as a real one would. But between two readings of one file, `does_directory_keep_more` counts all the lab's receipts, which is more than `lab settle` shows |
| T11 | `scripts/plant-bugs` [missed two of 61](../closing-checks-0.4.md) before 0.4.0: a peer that has just started and stands in for the third node, and a lab that is confirmed after it has left. It has not run since. The three earlier changes of plants were read by somebody else: each plants the same mistake, though one is now caught by a unit test and no longer by the simulation |
| T14 | Never checked: the container, a real power cut, and floods over TLS. The lab's simulation now damages ledgers under faults, and `hung_disk_holds_deposits_in_silence` checks `disk_hangs` in `status` |

## Tests

There is none, since these are gaps in the tests. The weekly run of `scripts/plant-bugs` fails for as long as it misses a bug.
