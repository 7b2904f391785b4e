# T1, T2, T3, T4, T5, T6, T7, T8, T9, T10, T11, T14: Tests were eased after they failed, and some things were never checked

They were found by an independent reader of [the changed tests](../changed-tests.md) and of the history. They are open.

## How it shows

| Id | What is too lenient |
|---|---|
| T1 | `a_load_that_began_during_a_fault_is_let_in_soon_after_it` gives labs 20 times the capacity. That hid F1030 and F1240 |
| T2 | The simulated operator was changed twice after a seed lost a receipt, and knew more than a real one. Since the fix of [K2](K2-settling-drops-a-receipt.md) it knows only the disputed number, which somebody else must still check |
| T3 | `may_have_lost_contexts` excused lost and stale contexts after any restore and lost disk. The fix of [K16](K16-context-goes-back.md) narrowed that, which somebody else must still check |
| T4 | The watcher's probes of F364, F431, F570, F571, F605, F610, F611 and B4 approve the file. Four would pass a watcher that held everything |
| T5 | Most tests of tables skip the check of ions. No test has one run in two lost readings |
| T6 | `whole_runs.rs` counts from 10 and 20 s, not 8. `congested_lines.rs` has wider lines, and asks for a quarter, not three quarters |
| T7 | The test of F1332 begins at 2,350 ms, since it failed at 2,300 |
| T8 | In `search/tests/search/guessing.rs`, a small batch's wait went from exactly 340 ms to at most 390, in 09e7e0ef |
| T9 | The promise check allows 412 during any fault at a lab, exit 3 of `retire`, and an empty context. It holds whole runs to no time |
| T10 | Timing fails no short check, so CI does not hold the deadline there |
| T11 | `plant-bugs` missed 3 of 35. Two plants or checkers were then changed, and nobody else read that |
| T14 | Never checked: the container, a real power cut, floods over TLS, rot in a ledger under faults, and `disk_hangs` in `status` |

The lab's simulation is also too lenient since the fix of [S15](S15-replacements-after-a-lost-disk.md). Its `contested` excuses erasing any replacement that has no receipt, even one with no rival and no retirement.
5094366d extends that to a replacement whose receipt the checker has already given up after a lost disk. Somebody else has read it: it is right where there is a rival, but it does not ask for one either.

## Leads

Give each test its strictness back and fix the system, or replace it with one as strict that somebody else checks.

## Tests

There is none, since they are faults of tests, and the old limits of T1 and T6 are already the tests of F1240, F1032 and F1033.
