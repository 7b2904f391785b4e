# W651: Fourteen failed schedules of the third million are not traced

They are open. All fail at 70b5b047, and nine also at 14b2d6fc. The other five may have had another schedule there, or may come from the fixes in between.
Some may be W575, W576, W578 or an inherent limit, and some the checker's fault. Until each is traced, take it for the product's.

| Seed | Filter | The checker says | At 14b2d6fc |
|---|---|---|---|
| 90138380 | `abandoned_histories_come` | **A withdrawn run is searched** | Fails |
| 90250010 | The same | The same | Fails |
| 91532321 | The same | The same | Passes |
| 90298104 | `no_scan_is` | **A withdrawn scan is adopted unasked** | Fails |
| 91556686 | `earlier_release_wrote` | **A saved deposit is lost** | Fails |
| 91559884 | `several_readings` | A recorded deposit is on no disk | Fails |
| 92022798 | `no_run_loses` | A run has no reading | Passes |
| 90220672 | The same | An answer is not exact | Passes |
| 91736226 | `outlast_their_records` | The same | Passes |
| 91722181 | The same | The directory lacks a confirmed context | Fails |
| 91437395 | `begin_alike` | A context is lost | Fails |
| 91273431 | `abandoned_histories_come` | A withdrawn run's file is not erased | Passes |
| 90334314 | The same | A lab is not confirmed, as in W578 | Fails |
| 91609129 | The same | The same | Fails |

## What we saw

We looked only at the first. After two restores of a lab's disks, a withdrawal waited for 10 s, while the same run was sent and replaced again. It was then confirmed just as its node began to withdraw the latest of those readings, which the directory still had as published.

## Tests

Only those seeds: `SEEDS=N TRACE=1 cargo test -p spectramesh-lab --test simulation FILTER -- --nocapture`.

## Proposed fix

A review of 0.5.0 proposed this, and has not tried it. Trace each seed at 70b5b047, and save it as a scene before any change moves it. Then build the redesign of [family 1](../review-of-0.5.md#families-with-one-cause), and not one more mark for each seed. As for the losses. Confirm a withdrawal only when the directory has every reading of the run as withdrawn. As for the next row. Give every pass a deadline, and see [family 1](../review-of-0.5.md#families-with-one-cause).
