# The last checks of 0.2

The code's last change of behaviour was 22a8f862. These checks ran on it unless a row says otherwise, side by side on one machine of 32 cores, so that few had a quiet one.
Every run is here. [The promise check](promise-check.md) and [the cost of the fixes](cost-of-fixes.md) have pages of their own.

| Check | Result |
|---|---|
| The probes of all fixed bugs, the older ones too. About half ran on cd8dea9b, which lacks only the last fixes of tables and `lab watch` | All passed but one of E7's three, which could not be staged, nor in a second run on quiet cores. That is [F637](bugs/F637-up-gives-up-on-a-lab-that-is-recording.md) |
| [The upgrade from 8bd944f](upgrading.md) | All four scenes hold |
| `checks/audit/all` | All five meshes pass |
| `checks/audit/chosen` | Eight of nine pass. **Seed 44 broke L3:** a restore of the directory was felt for 5.8 s on `global` |
| `checks/audit/directed`, on da3bb340, with eight cores that were starved | **Six of ten fail,** as below |
| The audit's removals and floods | All 62 cases and all 15 scenes pass |
| `chaos --seed 7504 --seconds 60 --wan global` | No violation in 85 faults, with 91.6% good batches |
| The lab's simulation on 326483af, seeds 7,400,000 to 8,400,000, but for a few just after the first failure | **Two fail:** [F638](bugs/F638-forged-hint-lets-an-old-pin-through.md) and [F639](bugs/F639-abandoned-disks-displace-a-record.md). The next 100,000, with tails, pass |
| `scripts/plant-bugs`, on a slightly earlier commit | 33 of 35 were caught. "Coverage claimed after running out of time" was missed on busy cores, and caught in a second run. **"A node that answers another era for a number that was not published" was missed** in 300,000 schedules, so that rule has no check |
| `scripts/switch-off-rules`, on a slightly earlier commit | Ten rules had a test that passed without them. [Each now has one that fails](changed-tests.md) |
| The README's two commands, in a fresh clone with no real spectra | Both work |
| The tests on two cores, which a simulation and a compiler also used at first | **`a_short_run_of_faults_breaks_no_promise` failed,** with 85% good batches where it needs 90%: the gateways refused for overload. Its command then gave 97.8 to 100% in twelve runs on two cores of its own, and 86 to 99% in five beside a compiler, where 270cb5cb gave 91 to 99% |

## `checks/audit/directed`

The audit's own threads woke up to 2 s late. Seeds 11 to 14, 18 and 19 had too few good batches (L1, L5), most of them late by the client's clock, and 11 did not provoke one of its cases. No hit was wrong, and no deposit was lost.
Seeds 13 and 14 also report 14 receipts from paused labs (S6). The audit takes every lab for paused 0.3 s after it begins to signal them, and in seed 13 that took it up to 4 s. The ten receipts there came within the first 2 s. We did not look at those of seed 14.

To tell the machine from the mesh, seeds 11 and 12 were each run again by themselves on four quiet cores, and passed. That does not clear the others.

## Seen once, and not staged

These have no probe, and the README lists them together. Each cost only coverage, and the answers said so.

- F655: the restore in seed 44 of `checks/audit/chosen`, which was felt for 5.8 s. In seed 7503 of the promise check, a lab was also `deadline` just over 4 s after a restore.
- F656: in seeds 7501 and 7502 of the promise check, a lab of three with one slow node was missing from 13 batches. Ten stagings did not show it again.
- F657: with 2,000 thin labs, one run of three had 98.0% good batches after its nodes were killed, where 99% is the goal.
