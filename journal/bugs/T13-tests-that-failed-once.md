# T13: Tests that have failed once, or only on busy cores

It is open. A reader of the project's journal listed them.

| Test | What we know |
|---|---|
| `an_approval_covers_neither_other_bytes_nor_a_later_withdrawal` | It failed once, within an hour of being written and while the watcher was being changed. Its output was not kept. It has since passed 800 of 800 runs, 32 at a time on four cores, and 200 of 200 with 8,647 pauses of 0.1 to 5 s among its nodes and watchers. By reading, the state is saved before a question is, and an approval names a time that every withdrawal raises. We found no way to a revival |
| `short_deadline_calls_a_lab_unproven` | 1 of 80 answers was `unproven` once. By reading, [F391's fix](F391-short-deadline-calls-a-lab-unproven.md) gives a read up after three times its usual length, and one lost packet can take longer. That would be a fault of the gateway, which costs coverage and no hit |
| `a_short_run_of_faults_breaks_no_promise` | **It failed now and then,** before the causes of those refusals were mended ([F1040](F1040-chaos-misses-its-floor-on-a-seed-with-slow-links.md#the-refusals)). Since then, 26 runs had one refusal in all. But 3 of them missed the floor for late or missing labs, while the promise check loaded the same five cores. The earlier build was not run so. Before the fix, its command missed the floor of 90% good batches in 2 of 28 runs on busy cores, and 0.3.0 in none of 28 beside it. It also failed in one of three runs of `.ci/run`. Each time, gateways gave 429 for 6 to 8 s after a regional's slow link had healed, as in [F1040](F1040-chaos-misses-its-floor-on-a-seed-with-slow-links.md), and no promise was broken. Refusals came in 5 of the 28 runs, and in 4 with 0.3.0, but its spells were shorter. The restore now takes 5.4 s and not 3.3 s, since a lab of three waits for all its nodes, which moves later faults. Whether that lengthens the spells was not traced. The test is unchanged, and has four cores of its own in CI |
| `test_mokapot_rescores_the_pin_file` | The same file failed once, with 267 matches where 271 are needed, and then passed. mokapot's default seed of 1 did not reach its folds. It does now, and four runs gave the same bytes. No other seed was tried |
| The probes of S0 in which a chosen replica must lead | They could not be staged when that replica lost all 15 elections. The leader now hands over to it, and they run in CI |
| `late_lab_makes_an_idle_mesh_refuse` | It counts good batches, so it needs cores of its own |
| `restart_forgets_a_dropped_log` | Its scene needs a log of over 5,000 entries, which it now always makes |
| `directory_outgrows_any_machine` | It measures a peak of memory that varies, and is near its limit |
| `a_round_through_a_gateway_that_may_lack_a_member_is_not_complete`, `a_deposit_whose_record_timed_out_is_settled_without_the_client` | Each failed once on very busy cores, as if replicas had worked after they were paused. SIGSTOP goes to one thread, and the others run until that has had a core. `Mesh::pause` now waits for the stop. That cause is inferred |
| Two tests of `custody/rewritten.rs` | They failed together once under heavy load, and their messages were lost. Over 50 repeats passed |

`.ci/run` now keeps and prints the output of every failure. None of these can be made to fail at will, so there is no expected failure.

## Proposed fix

A review of 0.5.0 proposed this, and has not tried it. Trace K14's first, since it guards a removal.
