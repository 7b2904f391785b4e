# Schedules of replacements that send the real request

## The problem

The simulation's curators chose a replacement's digest and link themselves, and asked the machine only to commit it. So its schedules never ran the code that recognises, compares and judges an upload, which is what the curators' API calls.

They now send that one request (`simulation/run_uploads.rs`), and the model learns the digest when the machine stages a file. They also undo replacements, which the old ones never did. A new plan makes disks fail just as the directory goes back.

## The cost

A schedule takes 15 ms of a busy core when it is optimised, and 18 ms in the dev profile. So a million take about four hours of one core. No function has over 7% of that. On a machine with five times more threads than cores, one took 38 ms in the dev profile. With the lab at `opt-level = 3` and mimalloc, 4,000 took 24 to 51 s on four threads of the same machine. We did not measure the two changes apart.

## What they found

| Schedules | Found |
|---|---|
| The first 60,000, before they sent that request | [W242](bugs/W242-abandoned-disks-revive-a-run.md), and two faults in the drafts of [W240's fix](only-a-whole-replacement-takes-over.md) |
| The next 30,000 | The second half of W242, and two causes of [W131](bugs/W131-rare-schedules-do-not-recover.md). The simulated operator also adopted copies that the curators' API asks about |
| The next 130,000 | [W243](bugs/W243-withdrawal-misses-a-keeping.md), [W244](bugs/W244-restoration-misses-a-peers-news.md), [W245](bugs/W245-full-disk-and-restore-lose-a-context.md), [W246](bugs/W246-reading-replaces-its-own-successor.md), and two more causes of W131 |
| The next 70,000 | Two runs that were doubled by an adoption (W246), and what is still open of W131 |
| The next 100,000 | The four cases of [W247](bugs/W247-rare-schedules-give-wrong-answers.md) |
| 20,000 at d25ff4a3, from seed 10,000,000 | Two stale contexts ([W332](bugs/W332-replacement-gets-a-stale-context.md)) |
| 20,000 just before W332's fix, from 11,000,000 | A file that stayed ([W334](bugs/W334-revival-outlasts-its-withdrawal.md)) |
| 32,000 at e30c0db0, from 12,000,000 | Two more of W334 |
| 12,000 during W334's fix, from 12,032,000 | Nothing |
| The usual seeds of the plan with notices | A node that was still checking a new era wrote no tip, blamed its disk, and gave a receipt. The lab's tips were then distrusted for good. It now waits for that check |

**A million have not been run on the present code.** None of the last 84,000 lost, revived or doubled a spectrum, but about one in 17,000 found some fault. So expect a million to find more. This runs 100,000 of each of ten plans:

```sh
SEEDS=20000000..20100000 THREADS=3 KEEP_GOING=1 cargo test -p spectramesh-lab --test simulation -- \
    they_do_so no_confirmed no_run_loses no_scan_is labs_keep
```

## What only real processes found

| Check | Found | Why no schedule had |
|---|---|---|
| The short promise check | [W333](bugs/W333-notice-hides-a-replaced-run.md) | The simulation had no notices. A new plan has, and fails at its twelfth seed without the fix |
| An upgrade from 0.4.0 with mishaps | [W335](bugs/W335-revived-run-makes-a-restored-lab-damaged.md) | Its operator accepted any loss. A loss that nobody can have caused now fails a schedule, and did at seed 457 |
| An upgrade from 0.4.0 with old records | A withdrawal got 403 at level 16, since a restoration carried a date (W342). Three alarms were the check's own | No schedule has level 16 |
| 24 random series of `deposit --replace`, `withdraw` and up to three restores, with old, damaged or missing ledgers, in labs of one to three nodes | No run was doubled, and none was lost or revived without the lab being `damaged` | |

## The excuses that are left

| The checker lets pass | Why |
|---|---|
| A run without a reading, after the lab has reported its replacement as lost | [Inherent](../docs/reference/inherent-limits.md#restores) |
| A set-aside file whose predecessor's record was lost with a disk | The same |
| Receipts beyond a replacement whose file is lost, if the tips went back too or the lab reports it | The same, as a loss that nobody saw |
| After a restore, a run that is searched again although a withdrawal had hidden it | That withdrawal was never confirmed. A confirmed one is checked |
