# The last check of 0.3

All of it ran on the product code of 917863e7, on one machine with 32 cores of Zen 5. Only tests and documents changed afterwards. Every run is here, and none was repeated.

**No run on real processes showed a wrong, stale, lost, revived or leaked result. Several broke rules on timing.** Gateways are too slow to stop refusing ([F1240](bugs/F1240-busy-labs-get-no-surge.md)), which is worse than in 0.2.0.

## The promise check

Each run had ten cores, and caught all 66 breaches that were planted in its record. All had filters, look-ups of sequences and whole runs.

| Seed and flags | Faults | Answers | Repaired batches | What broke, all of it on timing |
|---|---|---|---|---|
| 138001, `--part 1` | 115 | 200,180 | 13,122 | 335 refusals under a light load. From 5 s after a blackout, only 174 of 2,153 batches were complete. 12 late answers from a frozen gateway (F31) |
| 138002, `--part 2 --replicas 5` | 96 | 201,973 | 0 | A lab of three was `unproven` 5 times in half a second, 4 s after an outage of the directory (probably F1333) |
| 138003, `--part 3 --tls` | 117 | 192,244 | 13,313 | 36 refusals under a light load, during and after a pause of many labs. 20 late answers from a frozen gateway (F31) |
| 138004, `--part 4 --mixed` | 24 | 55,470 | 4,145 | Nothing. It had lost and drained regions, and 34 nodes of the next version |

We read the first record second by second. After an episode at 90% of the limit, the gateways went on giving 429 to half of the batches for over 20 s at 70%, and to a falling share for 10 s at 25%.
After the blackout they gave 503 for 5 s, and then 429 to about four fifths for 4 s more, until the load fell. Hardly a batch that was let in lacked a lab. So both spells look like F1240's slow quota.

## The audit

Each part had seven to ten cores, and builds of idle priority ran beside three of them. The meshes' hosts were overloaded, as the audit's parts always are.

| Part | Outcome |
|---|---|
| 0: five meshes and 62 removals | Passed, and every planted bug was caught |
| 1: ten directed meshes | Eight passed. In seed 11, `long_texts` had 45 late batches of 140 and did not provoke its case. In seed 19, two spells of `unasked_pause` had 8 good batches of 9, and 2 of 6. The audit's own threads woke 120 to 250 ms late then. Neither was traced |
| 2: nine chosen meshes | Eight passed. In seed 44, a restore was felt for 5.8 s ([F1001](bugs/F1001-slow-deposits-and-behind-on-far-links.md)) |
| 3: fifteen floods | Fourteen passed. `abandoned` did not provoke its case, though all its batches were good |

`chaos` passed with the seeds 14101 and 14102.

## A million schedules

Seeds 31,000,000 to 32,000,000 of the lab's simulation took 349 s. **Four failed.** Three were [F783](bugs/F783-unpublished-numbers-need-an-operator.md), which needs an operator and loses nothing.
The fourth said that a saved deposit was lost. There all three disks of a lab had gone back, and the simulated operator then settled the dispute for the wrong side ([F1430](bugs/F1430-simulated-operator-counts-a-forgotten-receipt.md)).
We mended that operator, and ran 50,000 further schedules, but not the million again.

## The probes

Of the 106 runs that rest on timing or on an earlier binary, 102 passed, and four of open bugs failed as expected.
Of the other 249, 245 passed, three failed as expected, and **one failed.** `restart_forgets_a_dropped_log` found no snapshot to damage.
In 24 of 24 diagnostic runs on busy cores, its emptied replica caught up from the leader's whole log, so its scene was not staged. It [now makes more deposits](changed-tests.md#the-last-check).

## Old folders, old guides and installs

- The data folders of b58e5a5, 76c8faa, 8bd944f and 08a89b51 open whole, and give the same answers (`released_folders_open_whole`).
- The 48 commands in the guides of 0.2.0, its Python examples and its deployment guide work, also with its own clients. The four differences are in the changelog.
- From a clean clone, the README's demo ran. `cargo install`, the wheel and `pip install` from a git URL gave the same hits, once the clone was deleted. The README's test command passed in such a clone too.
- The container image was never built, and the Grafana dashboard never drawn.

## Bugs planted in the source

`scripts/plant-bugs` ran on 917ca6aa, for the first time since the redesigns. It caught 32 bugs, and **missed three.**

| Missed | Why | Now |
|---|---|---|
| A gateway that believes a restored directory | The same doubt is now set in a second place | It is planted where the gateway reads the directory, and the same test catches it |
| Coverage claimed after running out of time | We first blamed a new early return, and planted the bug before it. It was missed again. By reading, a later part of the job finds the deadline passed, so only a stop in the last part shows the bug | A new unit test stops the last part, and catches the first plant |
| A node of an earlier era that need not vouch | 300,000 schedules did not find it. The pin's hash may now cover most such cases | Its own test in `renumbering.rs` catches it |

The lesson is that `--check` is not enough. It shows that a line is still there, and not that the line still decides anything.
