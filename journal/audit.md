# An independent audit

**The problem.** `spectramesh chaos` shares its authors, its scorer and its assumptions with the mesh.
So [audit/](../audit) was written from the documents and public interfaces alone, with its own spectra,
scorer, faults and checker. [audit/promises.md](../audit/promises.md) lists the promises, and those
that it does not check.

**The outcome.** Over 930 faults and 390,000 query spectra, on one machine and on seven, and over 1,627 faults and
884,000 spectra more in [a second audit](#the-second-audit), no hit was wrong, no answer was stale or silently
incomplete, and no acknowledged deposit was lost or renumbered. They found seven breaches of other promises.
Six are fixed. The seventh, one late answer from a starved gateway, is narrowed and cannot be closed.
**The last repeat, at b690bf5, is not clean: on an overloaded machine, ten of twelve `chaos` runs [failed on time](faults.md#results).**

## Findings

1. **A false all-clear** (fixed, c0d78ea). Just after a start on an empty or old disk, a lab listed all
   its deposits and marked none to restore. The audit's operator believed it, two labs stayed `damaged`,
   and 28% of the batches were good. The same seed then gave 97%.
2. **A deadline of 1 ms was answered, up to 9 ms late** (fixed, 89e0e35), even on idle machines. A gateway
   now refuses when under 10 ms are left.
3. **A lab stays `behind` for a whole directory outage** (fixed, de7adaa) if its last deposit was recorded and the
   reply lost. In seed 3 a lab was missing 14 s after its own fault, against a promise of 5. Answers
   said so. The promise and the check were first narrowed to excuse it; a review called that what it was,
   and the check was put back (714bea8). Whether a run meets the case depends on timing: seed 3 has since
   passed without a cure, so a pass proves nothing here. The second audit staged the case, and confirms the fix.
4. **A gateway that is starved of CPU answers late instead of refusing** (seen at 89e0e35; fixed, d0980d2). With a
   load average of 600 on 32 cores, 11 batches of the surge came 10 to 159 ms after their 1 s, and four
   small ones 4 to 19 ms after their 30 ms. It is not the client: the times are the kernel's, ten of the
   eleven had a late *first* byte, and the audit's own threads woke at most 31 ms late. The same binary and
   surge at a load of 20 gave none. Our guess is that time spent waiting in the socket is not counted. One
   earlier batch, 6 ms past 300 ms, may be the same thing. The second audit starved a gateway, and confirms the fix, but for finding 7.
5. **Healthy labs are `unproven` as a gateway's view expires** (seen at 5e96639; fixed, 45a0abf). On `global`, 87% and 88%
   of an outage's batches were good, against a floor of 90% (seeds 12 and 18). Answers said so. In seed 12, each such
   lab had acknowledged one deposit beyond the gateway's last view, and each gateway missed it in batches begun up to
   0.8 s after its first stale one, with 0.5 s or more of their deadline left. It seems to learn the higher count only
   from a batch that has failed. The first audit saw this too, but its floor is over a whole run, which hides it.
6. **A large answer that is begun in time can end late** (seen at 45a0abf; fixed, c8c2bd7). In the surge of seed 4, four of 61
   answers, of megabytes each, ended 0.3 to 10 ms after their 1 s. Their first bytes came at 972 to 991 ms, and the rest
   took 10 to 36 ms. The load average was about 30, and the audit's own threads woke up to 58 ms late. The record cannot
   tell a slow writer from a slow reader, but the promise is that the whole answer is written in time. The same seed had
   passed at 5e96639, on a quieter machine, so a pass there proves little. The fix keeps more time for writing, and
   [the margins](#repeated-at-c8c2bd7) show it. It is a margin, which a slow enough machine can still use up.
7. **A starved gateway can still answer late** (seen at c8c2bd7; narrowed, b690bf5). In seed 11 a gateway shared one core with 19 busy
   loops, under a surge. It refused 64 batches and answered three, all sent in the same millisecond: two at 949 ms, and one at
   2,474 ms, against a deadline of 1 s. That answer was marked partial and covered no lab, so size is not the cause. Its *first* byte
   was late, by the kernel's stamp, and the audit's own threads woke at most 3 ms late. Our guess is that the gateway passed
   its last look at the clock, and then lost the core before it wrote. The scene had passed at 5e96639 and 45a0abf, so the case
   is rare, and another pass will prove little. The gateway now takes its last look just before the write, and refuses if it is late.
   It can still be stopped between the two, as [the promises](../docs/promises.md#4-on-time-or-refused) now say. T1 excuses none of that.

Within the promises, but worth knowing:

- Around a directory outage, healthy labs are briefly `unproven`: as the view expires, and for under a
  second as the directory returns. With finding 3, that is all of the shortfall below.
- Under the surge, a tenth to two thirds of the batches are refused, and only when their second is about up.
  Its windows are wide, and [the promises](../docs/promises.md#4-on-time-or-refused) now say that such a surge is not refused at once.

## On one machine

Twelve labs, four of them replicated; 10 batches a second with every option; a deposit at each lab every
1.6 s; hostile clients; 15 rounds of 6 or 7 simultaneous faults; then everything crashes at once. The machine
was shared, with load averages up to 737. `audit/all` at 89e0e35:

| Seed | Mesh | Faults | Spectra checked | Good batches | Deposits saved | Violations |
|---|---|---|---|---|---|---|
| 1 | `lan`, 2 nodes a replicated lab | 98 | 34,186 | 99.6% | 1,399 of 1,399 | 0 |
| 2 | `global`, 3 nodes | 98 | 35,948 | 97.0% | 1,679 of 1,679 | 0 |
| 3 | `global`, 2 nodes, ceilings always on | 98 | 36,062 | 95.1% | 1,553 of 1,553 | 0 |
| 4 | `lan`, 3 nodes, two labs of 150,000, a surge | 99 | 36,593 | 99.7% | 1,621 of 1,621 | 15 (finding 4) |
| 5, apart | `lan`, two labs of 700,000, 3 rounds | 20 | 10,649 | 99.7% | 459 of 459 | 0 |

Earlier code gave findings 1 to 3, in five such runs of seeds 1 to 4. A seed fixes the faults, but deposits
are named by the clock, so no two runs are alike.

Recovery, from a fault's end to the last batch that still showed it; the worst of the runs above. Batches
are about 0.1 s apart, and 0.8 s at any one gateway of `global`, which is the resolution.

| After | `lan` | `global` |
|---|---|---|
| Every node crashed | under 0.5 s | 1.7 s |
| A directory majority crashed, paused or split | 0.7 s | 2.1 s |
| A replica forgot its log while the other witness was cut off | under 0.5 s | 1.3 s |
| A lab crashed, was cut off, or had its index damaged | 1.0 s | 1.5 s |
| A gateway crashed | under 0.5 s | 1.4 s |
| A lone lab's lost deposits were sent again | under 0.5 s | under 0.5 s |

## On seven machines of 2 cores

Power losses dropped unsynced writes, of one machine, of two directory machines, and of all at once.
Partitions were real, both ways and one way, for 7 to 28 s. Clocks jumped by up to two hours and stayed up to
two hours apart, through further power losses and a directory outage.

| Code | Nodes a replicated lab | Power losses | Partitions | Spectra checked | Good batches | Deposits saved | Slowest recovery |
|---|---|---|---|---|---|---|---|
| 0c4ca9e | 3 | 9 | 7 | 42,605 | 99.8% | 3,876 of 3,876 | 2.1 s |
| c0d78ea | 2 | 8 | 4 | 20,772 | 98.4% | 1,438 of 1,438 | 1.9 s |

The only violations by the mesh were four of finding 2. The second run lacks its closing searches: we moved
the records away too early, which stopped the aggregators' machines, and those 21 batches are its whole
shortfall. Its closing lists of deposits were taken, and are whole. Clocks that leave a certificate's
validity were not tried.

## The second audit

At 5e96639, on one machine of 32 cores, by an auditor who had written neither the mesh nor the first audit.
Seeds 1 to 4 are `audit/all`, unchanged. The others are `audit/directed`, whose [scenes](../audit/promises.md#scenes)
are new. The load average stayed under 22, but for the last row, where it reached 72. Every run is here.

| Seed | Mesh and scenes | Faults | Spectra checked | Good batches | Violations |
|---|---|---|---|---|---|
| 1 | as above | 98 | 33,916 | 99.4% | 0 |
| 2 | as above | 98 | 35,645 | 98.0% | 0 |
| 3 | as above | 98 | 35,469 | 97.9% | 0 |
| 4 | as above | 99 | 36,887 | 99.4% | 0 |
| 11 | `lan`; lost reply (first form), long texts, revocation, starvation | 10 | 25,875 | 99.7% | 0; lost reply unproved twice |
| 12 | `global`, 3 nodes; lost reply (first form) | 5 | 8,617 | 94.4% | **1 (finding 5)**; unproved once |
| 13 | `lan`, 128 labs, ceilings always on; mass pause | 43 | 39,209 | 99.7% | 0 |
| 14 | `global`, 128 labs, AVX2; mass pause | 43 | 40,403 | 98.4% | 0 |
| 15 | `lan`, two labs of 1.1 million | 20 | 9,972 | 99.6% | 0 |
| 16 | the same with AVX2 | 20 | 10,822 | 99.9% | 0 |
| 18 | as 12 (second form) | 5 | 9,717 | 96.2% | **1 (finding 5)**; unproved once |
| 11 | `lan`; lost reply alone (second form) | 5 | 10,564 | 99.7% | 0; unproved twice |
| 11 | `lan`; lost reply alone (final form) | 5 | 10,646 | 99.4% | 0 |

All 13,084 deposits to a healthy lab were saved. With 32, 76 or 121 of 128 labs paused, all 333 batches were good.
In seeds 15 and 16, 83% of the hits came from the two large deposits.

A pass counts only if the scene can fail, so they were also played against the `baseline` tag, which has neither fix:

| Scene | `baseline` | 5e96639 |
|---|---|---|
| Lost reply, then all replicas crash | 3 of 106 batches good; all three labs `behind` | 111 of 113 good; none `behind` |
| Lost reply, then two replicas crash | 100 of 100 good, so this half shows nothing of the fix | 104 of 104 good |
| A starved gateway | 13 late answers, one by 1.9 s (at least two are finding 2) | None late; 584 answers and 120 refusals |

**The lost reply took three forms.** In the first, labs were deaf only to the directory, and most had the new count,
presumably from a gateway, before the scene took its proof. In the second they were deaf to all, so a replicated lab's
deposit never got its second disk. In the final one they hear their own nodes and nobody else. No limit or check changed.
All three forms left labs `behind` at `baseline`. Someone who did not write the change found it at least as strict,
provided that the final form still shows finding 5. It does: at 5e96639 it fails seed 18 (103 of 116 good), though not seed 12.

### Repeated at 45a0abf

Both scripts again, unchanged, after the fix for finding 5. The machine was much slower: the load average reached 93, and at
one look its host was taking 56% of the CPU time.

| Seed | Faults | Spectra checked | Good batches | Violations |
|---|---|---|---|---|
| 1 | 98 | 34,987 | 99.9% | 0 |
| 2 | 98 | 36,694 | 98.8% | 0 |
| 3 | 98 | 35,828 | 99.0% | 0 |
| 4 | 99 | 36,795 | 99.8% | **4 (finding 6)** |
| 11 | 10 | 25,429 | 99.7% | 0 |
| 12 | 5 | 8,787 | 99.1% | 0 |
| 13 | 43 | 40,113 | 99.9% | 0 |
| 14 | 43 | 40,595 | 99.6% | 0 |
| 15 | 20 | 10,674 | 99.9% | 0 |
| 16 | 20 | 11,364 | 99.9% | 0 |
| 18 | 5 | 9,342 | 99.1% | 0 |

Every scene provoked its case, and all 12,806 deposits to a healthy lab were saved. In the outages of seeds 12 and 18, all 415
batches were good; the same scene at 5e96639 had healthy labs `unproven` in 26 of 407. The starved gateway gave 511 answers
and 137 refusals, and no answer was late. Healthy labs are still `unproven` or `behind` in up to 1.2% of a run's batches.

### Repeated at c8c2bd7

Both scripts again, unchanged, after the fix for finding 6. The load average fell from 148, left by other work, to between 9
and 47. The host took under 1% of the CPU time in the surges, and up to 27% over half a minute near the end.

| Seed | Faults | Spectra checked | Good batches | Violations |
|---|---|---|---|---|
| 1 | 98 | 33,894 | 99.8% | 0 |
| 2 | 98 | 35,786 | 99.3% | 0 |
| 3 | 98 | 35,638 | 98.8% | 0 |
| 4 | 99 | 36,544 | 99.96% | 0 |
| 11 | 10 | 25,476 | 99.9% | **1 (finding 7)** |
| 12 | 5 | 8,689 | 99.4% | 0 |
| 13 | 43 | 39,341 | 99.9% | 0 |
| 14 | 43 | 40,400 | 99.8% | 0 |
| 15 | 20 | 10,103 | 99.9% | 0 |
| 16 | 20 | 10,950 | 99.9% | 0 |
| 18 | 5 | 9,743 | 98.8% | 0 |

Every scene provoked its case, and all 12,597 deposits to a healthy lab were saved.

Seed 4's surge met a much quieter machine than before, so its pass says little. How much of the deadline was left says more.
For a fairer pair, the same mesh and surge also ran once on each commit with seed 21 and no rounds, confined with its clients to
8 cores. Neither run had a violation. Times are in ms.

| Surge | Code | Answered | Refused | Left at the first byte, least / median | At the last byte | Longest write | Audit woke late by |
|---|---|---|---|---|---|---|---|
| Seed 4 | 45a0abf | 61 | 133 | 9 / 45 | **-10** / 38 | 38 | 58 |
| Seed 4 | c8c2bd7 | 201 | 23 | 65 / 112 | 61 / 110 | 8 | 28 |
| 8 cores | 45a0abf | 100 | 94 | 19 / 42 | 7 / 35 | 18 | 19 |
| 8 cores | c8c2bd7 | 117 | 78 | 50 / 92 | 47 / 88 | 18 | 46 |

The least time left at a first byte, 50 ms, is now more than the longest write seen, 38 ms. Refusals did not rise. The price is
less time to search: no answer of these surges was complete, against five before, and on 8 cores five covered six labs or fewer,
where none had covered under ten.

### Repeated at b690bf5

Both scripts again, unchanged, after the change for finding 7. Four `chaos` runs at a time and some builds shared the machine.
The load average reached 232, and the host took a quarter to a half of the CPU time for most of the run.

| Seed | Faults | Spectra checked | Good batches | Violations |
|---|---|---|---|---|
| 1 | 98 | 35,824 | 99.5% | 0 |
| 2 | 98 | 37,519 | 98.6% | 0 |
| 3 | 98 | 36,413 | 98.7% | 0 |
| 4 | 99 | 39,617 | 99.5% | 0 |
| 11 | 10 | 24,362 | 99.3% | 0 |
| 12 | 5 | 8,812 | 95.1% | 0 |
| 13 | 43 | 41,400 | 99.5% | 0 |
| 14 | 43 | 41,238 | 97.7% | 0 |
| 15 | 20 | 11,388 | 100% | 0 |
| 16 | 20 | 12,480 | 100% | 0 |
| 18 | 5 | 9,604 | 96.0% | 0 |

All 13,225 deposits to a healthy lab were saved, and all 25 planted breaches were caught. The `chaos` runs beside these [failed](faults.md#results).

**Seed 11's pass says next to nothing about finding 7.** The starved gateway gave 458 answers, none late, and 136 refusals. But
under the surge, where the case arose, it refused all 45 batches, so no answer of that kind was put to the test. The same scene
also passed two times in three before the change. Nothing here shows that the new look at the clock was what refused a batch.

## The checker can fail

`audit.forgeries` plants 25 breaches in a real record, at least one for each promise, down to a score's last
digit, a tie in the wrong order and one millisecond. All are caught. The scorer reproduces 60 worked scores
from the specification.

## Where the audit itself was wrong

Each change was checked by someone who did not write it.

- It called a directory replica's exit on a full disk a death. That exit is documented.
- The surge's clients were threads, which kept one another from reading, so 66 answers looked late and
  could not be judged. They are processes now.
- It once reported 74 deposits acknowledged without a majority. The shell that had started it ended at that
  instant, and the kernel woke the two paused replicas 0.4 s early, as it does for an orphaned process
  group. The replicas' logs show them running. Nodes now get a process group of their own.
