# T1, T3, T4, T5, T6, T7, T8, T9, T10: Tests were eased after they failed

An independent reader of [the changed tests](../changed-tests.md) and of the history found them. Each has its strictness back, or was read by somebody who had not changed it. [T2, T11 and T14](T2-some-faults-were-never-tried.md) are open.

## Restored

| Id | What was too lenient | Now |
|---|---|---|
| T1 | `a_load_that_began_during_a_fault_is_let_in_soon_after_it` gave labs 20 times the capacity, which hid F1030 and F1240 | Both are fixed. The first form is `a_load_that_began_during_a_fault_is_let_in_by_labs_with_nothing_to_spare`, and passes |
| T4 | Eight of the watcher's probes approve the file, and four would have passed a watcher that held everything | Each of the eight needs a file that is deposited unasked. The file under test is still approved, since [a shared scan](../../docs/guide/copies.md) or a used name must be asked about |
| T6 | `whole_runs.rs` counted from 10 and 20 s, and `congested_lines.rs` from 5 s, on wider lines and with a lower share | They count from 8 s and from the start again, and pass. The lines stay an eighth wider, since the region's own gateway sends each batch twice, and the first form overstated their share. Three quarters of the thinnest line is the expected failure of [F1032](F1032-thinnest-line-is-mostly-idle.md) |
| T8 | A small batch's wait went from exactly 340 ms to at most 390 | It is exact again, at 360 and 390 ms beside the two queues. 340 was wrong since batches have [patience](../patience.md), which is small for a small batch, and not zero |

## The old form was wrong, or the new one is sound

| Id | The doubt | What we found |
|---|---|---|
| T3 | The lab's simulation excused lost and stale contexts after any restore and lost disk | `drop_lost_contexts` now excuses one deposit at a time, and only if neither the directory nor any disk has its latest context |
| T5 | Most tests of tables skip the check of ions. No test has one run in two lost readings | Those test syntax, on made-up peaks, and `checks.rs` tests the ions. No command makes two readings of a run any more |
| T7 | The test of F1332 begins at 2,350 ms, since it failed at 2,300 | We ran its scene from 1,900 to 2,550 ms. The deaf leaf alone gives no `stalled`, and nor does the lab's pause alone. Both together give up to 73, from 1,950 to 2,300 ms. The lab is then really silent to both its leaves, which is what `stalled` means, so the first form forbade a true reason |
| T9 | The promise check allows 412 during a fault, exit 3 of `retire`, an empty context, and any time for a whole run | A 412 needs an earlier, stricter change that is unconfirmed, and a paused node can hold that for as long as the fault lasts. After exit 3 the retirement must hold all the same. An empty context tells nothing that the coverage does not. A whole run must end within 100 s |
| T10 | Timing fails no short check, so CI does not hold the deadline there | `chaos` fails on one late answer, with no slack, and has cores of its own in CI. The whole check, which timing fails, runs each week. In the short one a starved machine would fail a sound build |

The simulation's `contested` excused erasing any replacement without a receipt. It now needs a replacement that was called off, a withdrawal that was asked for, or a receipt of which every record is lost.
