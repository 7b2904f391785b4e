# An independent audit

No outside party has audited or reviewed SpectraMesh. This audit was made within the project, and is independent only of the mesh's code.

**The problem.** `spectramesh chaos` shares its authors, its scorer and its assumptions with the mesh.
So [checks/audit/](../checks/audit) was written from the documents and public interfaces alone, with its own spectra,
scorer, faults and checker. [checks/audit/promises.md](../checks/audit/promises.md) lists the promises, and those
that it does not check.

**The outcome.** In no run was a hit wrong, an answer stale or silently incomplete, or an acknowledged deposit lost or
renumbered. The audits found nine breaches of other promises, and eight are fixed. The code at 537d191 gave no violation
in 567 faults on one machine, nor in 13 power losses and 10 partitions on seven. The run on one machine was repeated after
the last fix, d69c600, and gave none either. **One breach remains, finding 7:** a gateway that
is stopped just as it writes answers late. Two runs [built to hit that instant](#the-gap-before-the-write) got 7 late answers in 890,000.

That was version 0.1, as is all that follows up to [the audit of version 0.2](#version-02). That one added policies, withdrawals, restored
backups and slow labs. It made one more finding, which is fixed, and its repeat on the final code gave no violation.
[The audit of removals](#removals) came later and made four more findings, of which one was a silently incomplete answer.
[The latest audit](#after-the-last-changes) made four more. On the final code, 97f6c1c, it saw two answers that were up to 7 ms late, and no other violation.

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
   [the margins](#the-margin-for-writing) show it. It is a margin, which a slow enough machine can still use up.
7. **A starved gateway can still answer late** (seen at c8c2bd7; narrowed, b690bf5). In seed 11 a gateway shared one core with 19 busy
   loops, under a surge. It refused 64 batches and answered three, all sent in the same millisecond: two at 949 ms, and one at
   2,474 ms, against a deadline of 1 s. That answer was marked partial and covered no lab, so size is not the cause. Its *first* byte
   was late, by the kernel's stamp, and the audit's own threads woke at most 3 ms late. Our guess is that the gateway passed
   its last look at the clock, and then lost the core before it wrote. The scene had passed at 5e96639 and 45a0abf, so the case
   is rare, and another pass proves little. The gateway now takes its last look just before the write, and refuses if it is late.
   It can still be stopped between the two, as [the promises](../docs/reference/promises.md#4-on-time-or-refused) now say. T1 excuses none of that,
   and the gap is [measured below](#the-gap-before-the-write).
8. **A replica called itself well without a majority** (seen at 979e5cb; fixed, d84dfe8). Three of five replicas were dead. The old
   leader gave 503, but its one follower's `/healthz` gave 200 for as long as we looked, 24 s. Operators are told to wait for that 200.
9. **`status` gave an all-clear for a damaged lab** (seen at 979e5cb; fixed, 537d191), for 10 to 12 s after the lab restarted on an
   empty disk. The documents named no delay. The audit allows 5 s, which is its own choice.

Within the promises, but worth knowing:

- Around a directory outage, healthy labs are briefly `unproven` or `behind`, mostly in the second in which the directory returns.
- Without a directory, a lab of three nodes is covered only while two of them [hear each other](#on-seven-machines-of-2-cores).
- As one node of three returns, its lab can be `behind` although the other two could answer: in 13 of 8,349 batches on seven
  machines, up to 2.4 s after the fault.
- Under the surge, a tenth to two thirds of the batches are refused, and only when their second is about up.
  Its windows are wide, and [the promises](../docs/reference/promises.md#4-on-time-or-refused) now say that such a surge is not refused at once.

## On one machine

At 537d191, on one machine of 32 cores: `checks/audit/all` and `checks/audit/directed` side by side, once. The load average stayed under 20,
and the host took under 3% of the CPU time in any half minute.

A mesh has twelve labs, four of them replicated. It gets 10 batches a second with every option, a deposit at each lab every 1.6 s,
and hostile clients. Seeds 1 to 4 have 15 rounds of 6 or 7 simultaneous faults, and the others have [scenes](../checks/audit/promises.md#scenes).
At the end everything crashes at once. A seed fixes the faults, but deposits are named by the clock, so no two runs are alike.

| Seed | Mesh and scenes | Faults | Spectra checked | Good batches | Slowest recovery |
|---|---|---|---|---|---|
| 1 | `lan`, 2 nodes a replicated lab | 98 | 33,903 | 99.9% | 0.4 s |
| 2 | `global`, 3 nodes | 98 | 35,950 | 99.2% | 2.7 s |
| 3 | `global`, 2 nodes, ceilings always on | 98 | 36,189 | 98.7% | 2.4 s |
| 4 | `lan`, 3 nodes, two labs of 150,000; a surge | 99 | 36,927 | 99.6% | 0.4 s |
| 11 | `lan`; lost reply, long texts, revocation, starvation | 10 | 25,449 | 100% | 0.3 s |
| 12 | `global`, 3 nodes; lost reply | 5 | 8,666 | 99.4% | 2.5 s |
| 18 | The same | 5 | 9,623 | 98.9% | 2.3 s |
| 13 | `lan`, 128 labs, ceilings always on; mass pause | 43 | 39,352 | 100% | 0.2 s |
| 14 | `global`, 128 labs, AVX2; mass pause | 43 | 40,400 | 99.5% | 1.9 s |
| 15 | `lan`, two labs of 1.1 million | 20 | 10,209 | 100% | 0.3 s |
| 16 | The same with AVX2 | 20 | 11,052 | 100% | 0.3 s |
| 31 | `lan`; silent peer, lost disks, last majority, failover, membership | 10 | 18,004 | 100% | 0.1 s |
| 32 | `lan`, 3 nodes, 5 replicas; silent peer, rolling restart, last majority | 18 | 17,080 | 100% | 0.1 s |

There was no violation. Every scene provoked its case, and all 14,963 deposits to a healthy lab were saved. Recovery is from a fault's
end to the last batch that still showed it. The slowest were after the directory lost its majority, or every node crashed.

## On seven machines of 2 cores

Power losses dropped unsynced writes, of one machine, of two directory machines, and of all at once. Partitions were real, both ways
and one way, for 7 to 28 s. Clocks jumped by up to two hours and stayed up to two hours apart, through further power losses and a
directory outage. Clocks that leave a certificate's validity were not tried.

| Code | Nodes a replicated lab | Power losses | Partitions | Spectra checked | Good batches | Deposits saved | Slowest recovery | Violations |
|---|---|---|---|---|---|---|---|---|
| 0c4ca9e | 3 | 9 | 7 | 42,605 | 99.8% | 3,876 of 3,876 | 2.1 s | **4 of finding 2**, with the next row |
| c0d78ea | 2 | 8 | 4 | 20,772 | 98.4% | 1,438 of 1,438 | 1.9 s | |
| 979e5cb, a rehearsal | 3 | 2 | 1 | 17,713 | 100% | 880 of 880 | 0.7 s | 0 |
| 537d191 | 3 | 13 | 10 | 131,963 | **91.5%** | 5,705 of 5,705 | 2.4 s | 0 |
| 537d191 | 2 | 13 | 10 | 122,407 | 99.8% | 4,346 of 4,346 | 2.4 s | 0 |

The run at c0d78ea lacks its closing searches: we moved the records away too early, and those 21 batches are its whole shortfall.
Its closing lists are whole. The two meshes of 537d191 ran side by side through the same faults, and have both.

**The 91.5% is close to the floor of 90%.** The audit owes a lab whenever one of its nodes works. But without a directory, a lab of three
[needs two](../docs/guide/deposits.md#a-lab-of-several-nodes), and here the directory's machines also held such labs' nodes. Of the 709 batches
that were not good, 483 lacked labs that had one node left in an outage. Another 182 lacked a lab whose three nodes could all be
reached, but not by one another. Answers called these labs `unproven`.

A file that was appended to without a sync, as a witness, lost up to 3.6 minutes of lines. In 19 of the 33 times that a machine lost power it
lost a second or less, presumably because other files' syncs took it along. So not every power loss had much to drop.

## The gap before the write

The starvation scene met finding 7 only once in the three rounds before the fix, so it cannot judge the fix. [`audit.late_answers`](../checks/audit/README.md#late-answers) puts
thousands of answers a second at their cut-off, 20 ms before the deadline, and takes the gateways' cores away. Times are the kernel's.

| The gateways are | Code | Seconds | Answered | Refused | Late | Late by |
|---|---|---|---|---|---|---|
| Stopped for 40 ms, 66 times a second in all | c8c2bd7, before the fix | 60 | 290,693 | 130,870 | **55** | 21 to 29 ms |
| | 979e5cb | 60 | 292,167 | 130,531 | **2** | 21 ms |
| | 537d191 | 180 | 870,478 | 392,894 | **6** | 21 ms |
| Each on one core with four busy loops | c8c2bd7 | 60 | 16,784 | 203,828 | **8** | 79 to 429 ms |
| | 979e5cb | 60 | 20,081 | 210,092 | 0 | |
| | 537d191 | 90 | 19,053 | 301,578 | **1** | 304 ms |
| Left alone | c8c2bd7 | 60 | 499,514 | 0 | 0 | |
| | 979e5cb | 60 | 498,613 | 87 | 0 | |

**The fix works, and the gap remains.** The stops imply that an answer was exposed for about 15 µs before the fix, and is for about
0.6 µs now; so few events give that only within a factor of two or three. One stop in 2,000 made an answer late, at some 600 answers a
second and gateway. A starved gateway falls into the gap more often, and is later. Two trials of 10 s on a busier machine gave 11 late answers of
32,818 before the fix, and 2 of 47,361 at 979e5cb. These answers are small. A long one takes several writes, and its gap was not measured.

## Every repeat

Each row is every run of both scripts at that commit; the first had only `checks/audit/all`, and one run with labs of 700,000. Earlier code gave
findings 1 to 3, in five runs. Every deposit to a healthy lab was saved in all rows.

| Code | The machine's load | Runs | Faults | Spectra checked | Good batches | Failures |
|---|---|---|---|---|---|---|
| 89e0e35 | Up to 737 | 5 | 413 | 153,438 | 95.1 to 99.7% | **Seed 4: 15 late answers (finding 4)** |
| 5e96639 | Under 22; 72 in one run | 13 | 549 | 307,742 | 94.4 to 99.9% | **Seeds 12 and 18: an outage under its floor (finding 5).** The lost reply's early forms went unproved six times, in four runs of seeds 11, 12 and 18 |
| 45a0abf | Up to 93; the host took up to 56% | 11 | 539 | 290,608 | 98.8 to 99.9% | **Seed 4: 4 late answers (finding 6)** |
| c8c2bd7 | From 148 to under 47 | 11 | 539 | 286,564 | 98.8 to 99.96% | **Seed 11: 1 late answer (finding 7)** |
| b690bf5 | Up to 232; the host took 25 to 50% | 11 | 539 | 298,657 | 95.1 to 100% | None. The `chaos` runs beside them [failed](overload.md) |
| 979e5cb, only the new seeds 31 and 32 | Up to 41 | 3 | 31 | 41,678 | 99.9 to 100% | **Seed 31: `status`, twice (finding 9). Both seeds with five replicas: `/healthz` (finding 8)** |
| 537d191, only those two, as a trial | Up to 95 | 2 | 28 | 34,913 | 100% | None |
| 537d191 | Under 20 | 13 | 567 | 322,804 | 98.7 to 100% | None |
| d69c600, the final code | From 158 to about 23 | 13 | 567 | 322,408 | 98.6 to 100% | None |

Both scripts also ran once more at 537d191, as load beside [a round of `chaos`](faults.md#results), and passed.

### The margin for writing

A pass on a quieter machine says little about finding 6. How much of the deadline was left says more. For a fair pair, the same mesh and
surge also ran once on each commit, confined with its clients to 8 cores. Neither run had a violation. Times are in ms.

| Surge | Code | Answered | Refused | Left at the first byte, least / median | At the last byte | Longest write | Audit woke late by |
|---|---|---|---|---|---|---|---|
| Seed 4 | 45a0abf | 61 | 133 | 9 / 45 | **-10** / 38 | 38 | 58 |
| Seed 4 | c8c2bd7 | 201 | 23 | 65 / 112 | 61 / 110 | 8 | 28 |
| 8 cores | 45a0abf | 100 | 94 | 19 / 42 | 7 / 35 | 18 | 19 |
| 8 cores | c8c2bd7 | 117 | 78 | 50 / 92 | 47 / 88 | 18 | 46 |

The least time left at a first byte, 50 ms, is now more than the longest write seen, 38 ms. Refusals did not rise. The price is
less time to search: no answer of these surges was complete, against five before, and on 8 cores five covered six labs or fewer,
where none had covered under ten.

## The checker can fail

`audit.planted_bugs` plants 26 breaches in a real record, down to a score's last digit, a tie in the wrong order and one millisecond.
There is at least one for each promise, but O1 to O7 share theirs. All are caught. The scorer reproduces 60 worked scores from the specification.

A scene's pass counts only if the scene can fail, so they were also played against older code:

| Scene | Older code | Gave |
|---|---|---|
| Lost reply, then all replicas crash | `baseline` | 3 of 106 batches good; all three labs `behind` |
| Lost reply, then two replicas crash | `baseline` | 100 of 100 good, so this half shows nothing of finding 3 |
| Lost reply in its final form, on `global` | 5e96639 | Finding 5 in seed 18 (103 of 116 good), though not in seed 12 |
| Starvation | `baseline` | 13 late answers, one by 1.9 s (at least two are finding 2) |
| Silent peer, with two nodes and with three | b690bf5 | Deposits marked to restore and the lab called `damaged`, whether the peer was paused or dead |

The rolling restart, the failover and the membership have never failed.

## Where the audit itself was wrong

Each change was checked by someone who did not write it.

- It called a directory replica's exit on a full disk a death. That exit is documented.
- The surge's clients were threads, which kept one another from reading, so 66 answers looked late and
  could not be judged. They are processes now.
- It once reported 74 deposits acknowledged without a majority. The shell that had started it ended at that
  instant, and the kernel woke the two paused replicas 0.4 s early, as it does for an orphaned process
  group. The replicas' logs show them running. Nodes now get a process group of their own.
- The lost reply took three forms. In the first, labs were deaf only to the directory, and most had the new count, presumably from a
  gateway, before the scene took its proof. In the second they were deaf to all, so a replicated lab's deposit never got its second
  disk. In the final one they hear their own nodes and nobody else. No limit or check changed.

## Version 0.2

The new promises were again listed from the documents alone, by someone who wrote none of the code. The runs were on four machines of
8 cores, with up to ten meshes on one, and the floods on a machine of their own. `audit.late_answers` and the run with power losses were not repeated,
so finding 7 stands.

| Code | What ran | Faults | Spectra checked | Look-ups | Good batches, worst run | Failures |
|---|---|---|---|---|---|---|
| bb4d339 | Seeds 1 to 4, 11 to 16, 18, 31, 32 and 41 to 46; the floods | 759 | 526,876 | | 99.7% | **Seed 14: finding 10.** Seeds 31 and 45: [the audit's own](#where-this-audit-was-wrong) |
| 900dbbb | Seeds 31 and 41 to 47, with look-ups and those two mended | 203 | 225,902 | 2,990 | 100% | None |
| 5af919b | Seeds 14 and 19, after the fix | 52 | 63,648 | | 100% | None |
| **c0b879d, the final code** | All 23 runs of the three scripts; the floods | 777 | 592,216 | 3,668 | 99.8% | None. Seed 16's [checker was killed](#where-this-audit-was-wrong) |

Look-ups are counted only at working gateways. On the final code, every deposit to a healthy lab was saved, and the slowest recovery took 3.8 s. Labs put back
101 to 113 deposits after each of four restores. Seeds 15, 16 and 46 have labs of 900,000 or 1.1 million spectra, and so the compact index; seed 46
withdraws from one and damages its files. All 15 floods passed both times, with at most 668 MB at a gateway. All 35 forgeries were caught.
The new scenes were also tried once each on a small mesh while they were written, apart from `unasked_pause` and `blind_gateways`, and none failed.
The forgery of T4 was missed in one of those records, since it needs most answers to be complete.

10. **A batch waited out its deadline for a long-silent lab of two nodes** (seen at bb4d339; fixed, a63b010). In seed 14 both nodes were paused. For 3.1 s
    no batch needed the lab. The first that did took 931 ms and listed it as `deadline`, where 20 other paused labs were `stalled`. The two nodes
    were timed out one after the other. Seed 14 has passed twice since, but it met the case by luck. `unasked_pause` (seed 19) was written to stage it,
    and **passes on bb4d339 too**, so it shows nothing of this finding. The evidence for the fix is its own test, which failed first.

Within the promises: in meshes on `global`, a healthy lab was `behind` or `deadline` in up to 6 batches of a run. `index_rebuilds_total` stays 0 when
a start finds a damaged file and builds that part again, so only the log tells of that.

### Where this audit was wrong

The first two changes were checked by someone who did not write them.

- Seed 31 sent a search that is not standard to a lab that had just joined, and expected it to be covered. Such a lab is now guarded. The scene
  expects that search to be declined and a standard one answered, has the lab trust the researcher, and then checks all that it did before.
- In seed 45, `decay` provoked nothing: a lab of 3,000 spectra merged its damaged files away before any scrub. It now has a larger lab, as seed 47.
  Its check of the next start relied on the metric above, and could not fail. It now reads the log, and proves that the log would tell.
- On the final code, the machine ran out of memory while seed 16's record was being judged, and a worker of the checker was killed. The checker then waited
  for ever, which is mended. The mesh was not run again: the same record was judged again.

### Tests that changed in this version

Each was read for whether it is as strict as before.

| Test | Verdict |
|---|---|
| Made-up peptides end in `[Unweighed]`, in the audit and the federation tests | As strict about searches. They now avoid the check of a peptide's mass, which has a probe of its own |
| The audit's bad deposits have a true precursor | Stricter: with the old one, each would be refused for its mass alone |
| Joining uses a standard search | As strict. A new lab is guarded, and O6 now checks both kinds of search |
| The flood at the registrar joined no new lab | **Loosened, and restored:** a new lab joins again |
| The flood of unfinished bodies was slowed down | **Loosened, and restored** as `unfinished_at_once` |
| `abandoned_small` asks for refusals, and no longer for batches that outlast their clients | **Weaker.** It now also needs answers. Cancelling is shown only for large batches, by `abandoned` and `revoked` |
| `chaos` searches for a lab's oldest live deposit | Stricter: a withdrawn one checked nothing |
| `chaos` accepts 409 | As strict: only for a file whose withdrawal was sent. It never requires it, and W3 does |
| `chaos` has restores and slow faults | The rule that excuses deposits is unchanged, but more faults meet it. A slowed lab is excused, though the benchmark counts it as healthy. The new faults also take time from the others, and no lab's disk is spoilt during a restore |
| `chaos` shares the server's decoding of timestamps | The same arithmetic. A mistake in it could now cancel out, but T1 has its own |
| The directory no longer refuses control characters in a file's name | It now sees only encrypted names. The lab refuses them, and a test says so |
| A lab that is down after a restore could be missing for any reason | **Loosened, and restored:** it must be `unreachable` |
| The index's crash and damage tests, and the log's test of a later format | Stricter, but that a large deposit spills to the disk is no longer asserted |
| The merge policy may write a row 45 times, where it was 30 | **Looser,** for a [deliberate trade](layers.md). The policy gives 45, so there is no slack |
| The seeded simulation gained retirements | Stricter checks, but 9% fewer faults and batches in each schedule. **Restored** with 22 steps for 20 |
| The client's retry was compared by ids alone | **Loosened, and restored:** its spectra must be equal |
| Three warnings about a hostile lab were reworded | As strict |

## Removals

Faults that brought removed things back were found at 76c8faa, though the audit above had passed. It restored the directory, but never together
with a lab's disk or a node that had missed something, and it had no lab leave. After [the rule for removals](../docs/design/removals.md) was written
and built, someone who wrote none of that code listed its promises from the documents, as [R1 to R8](../checks/audit/promises.md#removed), and wrote
54 cases for them. Each plays on its own mesh of three labs under load, on a machine of 8 cores.

| Code | What ran | Outcome |
|---|---|---|
| 76c8faa | The first 50 cases | 33 fail. Each of R1 to R8 is broken in at least one, so each check can fail |
| b4a154b | Seeds 1, 11 (without `starvation`), 31, 41, 43, 44 and 48: 244 faults and 211,433 spectra | No violation |
| b4a154b | The two random cases, with three seeds | No violation |
| b6aa59b | The 54 cases | **Three fail: findings 11 and 13** |
| b6aa59b | Seeds 1 to 4: 393 faults and 143,314 spectra, beside six meshes of those cases | **Seed 4: finding 14** |
| b6aa59b | Seeds 11 to 14, 18, 19, 31 and 32: 143 faults and 183,437 spectra | **Seed 11: finding 14** |
| b6aa59b | Six removals made under 76c8faa, an upgrade, and a restore of that release's backup | All six stayed |

11. **A retirement was lost with a restore** (seen at b4a154b). The administrator retired a deposit while its lab was down, and both gateways obeyed.
    After a restore the deposit was in `complete` answers again. The guide said that `retire` need not be repeated, but only the lab gave retirements
    back. The case is `retirement_while_the_lab_is_down`. It passes since a4c00ff, with which [gateways give them back too](revocations.md#retirements).
12. **A repeated withdrawal can take another deposit** (seen at b6aa59b, by hand). A curator names a deposit by its number, against the first part of the rule.
    After a lab and the directory had both gone back, repeating `withdraw 1 --yes` gave 404. Once a new deposit had got number 1, it withdrew that one.
    Since 39e8b3b the command takes a digest, and the guide says to repeat it so. A number still means whichever deposit has it now.
13. **Complete answers lacked acknowledged deposits** (seen at b6aa59b). A lab and the directory both went back by five deposits. The lab then took
    new ones while it was cut off from its leaves. Answers covered it at the new count, without their hits, until the count passed the old one.
    The author of `chaos` had suspected from the code that a leaf keeps the bins of the forgotten deposits. Two cases without that cut passed, and so
    would have cleared the suspicion wrongly. The cases are `numbers_given_again_while_the_leaves_are_cut_off` and the one after it.
14. **Three long answers ended late in surges** (seen at b6aa59b). Of seed 4's 135 answers of some megabytes, two ended 69 and 2 ms after their deadline. Their first
    bytes came with 84 and 78 ms left, and the rest took 152 and 80 ms. Ten meshes shared 8 cores, which is more than this seed had borne before. The record
    cannot tell a starved gateway from a starved reader. The first is the gap of finding 7. Seed 11 then had one more, among 40: it began with 90 ms left and ended
    14 ms late, at the gateway that the scene does not starve. That was with the same ten meshes as in earlier audits. Neither run was repeated.
    Since b92bc70 a gateway [cuts such an answer short](overload.md#the-gap-before-the-write). The kernel takes the last megabyte at once, so a reader that
    is starved just then still gets it late. The test of our clients had relied on a gateway's finishing late, and was replaced in ab7e27b.

The audit was wrong twice, and neither mistake hid a fault. It dated a withdrawal from its last try and not its first, so it called an answer wrong that obeyed a
try which had got 503. And it expected the load's tokens to work at a directory that had begun again on empty disks. Those cases now issue new tokens, and excuse 401 only
until 10 s after that. The random cases pass on 76c8faa too, so they have yet to show that they find anything.

### Tests that changed with the removals

| Test | Verdict |
|---|---|
| `a_gateway_that_remembers_nothing_waits_for_a_lab_that_is_down` also starts the lab's other node, on an empty disk | The old one was wrong. It required a node of two that had been down to confirm alone, and such a node cannot know that it missed no withdrawal. As strict: no answer may be stale, and one disk must still bring back all three deposits. The lab is now missing for longer, as the documents say |
| `a_lab_that_missed_the_directorys_last_words_hears_them_from_a_gateway` | The old one was wrong: it required a gateway's word to retire a deposit for good. Stricter: the answer must list the retirement, and the lab must not |
| Two tests of the directory read revocations in their new form | Stricter: they compare the whole list, and not one kind |
| `chaos` spoils labs' disks during restores again | Stricter. Its floors, limits and seeds are the same. Its one new excuse is for a lone node that loses its ledger during a restore, which the old one never met. It did not find 13 |
| The checker lets a departed lab be in neither list | As strict for every other lab, and for that one before it departs. `complete` with a missing lab still fails |
| Tests of budgets wait until midnight is past, and tests with several launchers reserve their ports | As strict. Budgets do start again at midnight |

## After the rewrites

The lab, the relay, the control of overload and the index were then all rewritten. Someone who wrote none of that code, nor the audit above,
repeated the audit at c566a19, on five machines of 8 cores. The binary was a release build without link-time optimisation. No limit, timing,
workload or seed was changed. One case is new, `withdrawal_repeated_by_digest`, because the cure for finding 12 had none.

| What ran | Outcome |
|---|---|
| The 55 cases of removals | No violation. Findings 11 to 13 are gone |
| Seeds 1 to 4: 393 faults and 143,595 spectra | No violation. Two answers of seed 4 were cut short, and none was late. The checker caught all 35 planted breaches |
| `checks/audit/directed`: 183 faults and 205,752 spectra | **Seeds 13 and 14: finding 16.** One answer of seed 11 was cut short, and none was late |
| `checks/audit/chosen`: 201 faults and 248,497 spectra | No promise was broken, but **seeds 44 and 46 failed as X1,** [by the audit's own fault](#a-race-in-the-audit) |
| The 15 floods | No violation |
| `chaos`, seeds 7101 to 7110 for 60 s, half of them on the `global` network: 923 faults | **Seed 7107: finding 17.** Each had at least 93.1% good batches |
| 13 staged scripts that had failed at 76c8faa | All pass. Those that need real spectra were not run |

15. **A few slow labs had half of all batches refused** (seen at a18ffd4, in simulation). A region counted with all its labs once a fifth of them were slow, and one
    region was enough to refuse for. So the slow labs of one leaf in four, 63 of 2,000, cost everybody 50% of their batches. The rewritten test had seven leaves, and passed.
    Since c566a19 one region counts only while its aggregators lag too. A little remains, against a limit of 1%: with seeds 1, 2 and 3 those 63 labs
    cost 0, 5.0 and 2.8%, and the restored test 0, 1.9 and 0%. The tests run only seed 1.
16. **Paused labs make gateways refuse** (55c789b mended a part, and [the rest is gone](#after-the-last-changes) since). With 121 of 128 labs paused, seeds 13 and 14 had 7 of 62 and 9 of 52 batches refused because the mesh was
    "at its limit", where L5 allows a tenth. That lasts until about 4 s into the pause, and returns for 3 s when the labs wake. With 76 paused, both scenes passed.
    To rule out the busy machine we ran seed 13 alone, and it still had 3 of 56 refused. From the code, a leaf seems to count a silent lab's oldest request in the delay that its labs share.
    On 06dbf78, seed 13 passes with no refusal. Seed 14, which has the global network, still fails: 12 of 55 were refused, from 1.6 to 6.2 s into the pause, and none after it. Its cause is not known.
17. **A restore of the directory alone swapped two numbers that answers had shown** (found at c566a19; fixed in 06dbf78 for a lab of one node, and later [for all](lab-state-machine.md#numbers-that-no-receipt-names)). A lab was cut off from the directory just after two deposits had been
    recorded, so neither got a receipt. It served them as 2 and 3 on a gateway's hint. The directory was restored, and the lab, whose ledger takes nothing from a hint,
    recorded them as 3 and 2. So earlier answers name the wrong deposit, which gave 34 violations, and `as_of` at a count of 2 would mean another file. Scores and peptides were right, and nothing
    acknowledged was lost. The documents allowed this only if the lab's disk goes back too. The lab's simulation cannot see it, since it accepts any file for a number that no
    receipt names. The run is `chaos --seed 7107 --seconds 60 --wan global`.
    On 06dbf78 it passes, as do seeds 8211 and 8212. The fault depends on timing, so `crates/lab/tests/lab/numbering.rs` is the better evidence.

### A race in the audit

The scene `withdrawal` must first find its secret in a file of the index. It listed all files and then read them, and passed over one that a merge had removed
meanwhile. That seems to be why two seeds found nothing, and it could as well have hidden what a withdrawal left behind. It now reads a folder again if a file vanishes.
With that change, and each alone on a machine, seed 44 passed, and seed 46 found its secrets and saw them erased. The rest of the record of seed 46 was not judged. Nobody else has checked this change yet.

### Tests that changed with the rewrites

| Test | Verdict |
|---|---|
| `a_slow_machine_costs_no_refusal_and_no_other_lab` had one lab in 56 slow, where it was one in 8 (5e7a26c) | **Loosened, and restored** in c566a19. The old one was right: see finding 15 |
| `chaos` shares its load with `bench mesh` (354d824), and logs long waits (d1daaa4) | As strict, with the same limits, pauses and random draws. A withdrawal must now get 200, where 204 also passed |
| The operator in `chaos` may know a lost file by its digest (2b16a97) | The old one was wrong, since a name can be lost with the file and the directory's record. As strict: it applies only to a nameless record after a restore, and the last check still wants every name. That check found the fault of 0afe489, which changed the system and added an assertion |
| `test_late_answers.py` (ab7e27b) and the test of expiring responses (b92bc70) | The old one required a gateway to finish late. Stricter: a whole late answer must still be dropped, a cut one too, and the next try must allow less time |
| A filled lab's index is synced before the mesh starts (59912d5) | No check changed. Benchmarks no longer bear that writing, so compare only runs that were filled alike |
| `long_texts` passes frames through the node's limit (4a09b81) | As strict: the same load and assertions, and the call that the node makes. That the node makes it is left to the audit's scene of that name |
| The tests of the benchmark on two and on five machines (e2ebb09) | They were wrong to need a mesh ready by a fixed time. The assertions are the same. One starts again only if it was told that the start is too soon, and the other can no longer pass by waiting for its last start |
| Other tests of the command line since f8f6440 | New cases and one new assertion. Nothing was taken out |
| The lab's simulation lets a departed lab keep a deposit that only the directory knew to be withdrawn (668edbe) | The old one was wrong: such a lab cannot read the directory. What its own disks record must still be erased, and it must answer nobody |
| Its operator sends lost files until the end (668edbe) | The old one was wrong. A file that no disk has lost must still not be asked for |
| Its checker drops a receipt whose number a backup disputes (5fda3ea) | The old one was wrong for one disk against one. **The new one is looser than the documents,** since it also drops a receipt that two nodes remember. It hides nothing that we could find: a copy that keeps those receipts passes seeds 0 to 399,999. That copy has since replaced it |

## After the last changes

Gateways then came to count a deposit only once its lab has published it (51c395e), and the control of overload was retuned. An independent audit, by someone
who wrote none of that code, ran everything three times on machines of 8 cores, each time on newer code. No limit, timing, workload or seed of the audit was changed,
and nothing was run twice on one commit.

| Code | The 23 meshes, with 777 faults | 62 cases of removals, and 15 floods | `chaos` for 60 s, on `lan` and on `global` |
|---|---|---|---|
| fb7908f | 682,767 spectra. **Seeds 2 and 3: finding 19. Seeds 13 and 14: finding 20** | No violation | Seeds 9611 and 9612: 178 faults, 98.8% and 97.7% good, no violation |
| 79d4e4c | 665,975 spectra, and at least 98.9% good batches. No violation | No violation | Seeds 9613 and 9614: 172 faults, 99.4% and 96.5% good, no violation |
| 97f6c1c | 659,981 spectra, and at least 99.5% good batches. **Seed 19: finding 21** | No violation | Seeds 9615 and 9616: 182 faults, 99.1% and 99.0% good, no violation |

No hit was wrong, no answer was stale or silently incomplete, and every deposit to a healthy lab was saved. The checker caught all 35 planted breaches each time.
Finding 16 is gone: in none of the 18 mass pauses was a batch refused.

Seven [cases](../checks/audit/removals/numbers.py) are new, since nothing staged what 51c395e promises. Three restore the directory under labs of one, two and three nodes, after deposits
were searched that had no receipt. Two lose the reply to a publication, one withdraws with `If-Match`, and one sends a retired file again. They passed in every run, and in
trials on e364f0b and e8e9045. They have not been run on code from before 51c395e. Two names that we swapped in a record gave 54 violations, so the check of numbers can fail.

18. **One slow lab passed for a delay that its leaf shares** (found at e8e9045, by reading; fixed, bcb6fb1). A unit test had caught this, and was eased. In its harness, a lab that replied in
    250 to 350 ms among four that took 30 ms never got a cut, and its leaf reported a delay above the gateways' aim for good. The harness has fixed reply times, so refusals cannot relieve it.
    **A part remains,** as before e8e9045: a lab that takes 200 ms among those four still counts as shared. It costs refusals only if the leaves of a fifth of the labs have such a lab.
19. **A lab's list lacked a deposit that had to be restored** (seen at fb7908f; fixed, 79d4e4c). A lone node died with a deposit recorded and not yet published, and came back on an old or empty disk.
    Its list named only the published deposits. The operator restored all of those, and the lab stayed `damaged`, as answers said. That happened three times, and left 40% and 83% of the batches good.
    The case depends on timing, so `crates/lab/tests/lab/lost_list.rs` is better evidence than the later passes.
    **Restoring is still slow.** Since 51c395e each file that is sent again waits for the directory, which took a median of 0.24 to 1.08 s on `global`. One lab needed 156 s at 79d4e4c.
    At fb7908f that used up the operator's 60 s, so there was no second list.
20. **A paused lab passed for a slow one** (seen at fb7908f; narrowed, 4d6c005). Three paused labs were `overloaded` for all of their 9 s, and never `stalled`. Four costly batches, which are not shed, waited for
    them until deadlines of up to 5 s. Silence alone can earn a lab a cut, and e8e9045 let a lab with a cut be silent for 20 s. One that has not replied under its cut now gets 2 s.
    At 79d4e4c the case came up again in seed 14, and those labs were `stalled` after 2.6 s. **That is still longer than the half second of [the promises](../docs/reference/promises.md#what-a-fault-costs),**
    and than the 1.5 s that L5 allows, so a costly batch at the wrong moment would fail the scene again. By the code, a lab that was slow before it stopped can still hold up costly batches for 20 s.
21. **Two small answers came late** (seen at 97f6c1c; **open**). In seed 19 they came 6.9 ms after a deadline of 300 ms, and 4.9 ms after one of 30 ms, from two gateways and 1.4 s apart. Their first bytes were late, by the
    kernel's stamp. The whole machine was starved just then: in each of the four records that we read, the audit's own threads woke 130 to 180 ms late. It looks like finding 7. But two hits in 2 s are many for a gap of
    a microsecond, and the record cannot tell where the time went.

### Tests that changed with the last changes

| Test | Verdict |
|---|---|
| `a_slow_lab_does_not_pass_for_a_delay_that_its_leaf_shares` ran for 3.5 s, where it was 1.5 (e8e9045) | **Loosened, and restored** in bcb6fb1. The old one was right: see finding 18 |
| A remembered delay fades 200 ms later (e8e9045) | The old one was not wrong, but the rule changed on purpose. The new one is stricter about the new rule: it checks that the delay is held, and leaves 20 ms of slack for 120 |
| The test of an avoided leaf has no packet loss in its window (e8e9045) | The old one was wrong to count a hedge as avoidance. As strict about avoidance, and 20 s with loss now follow. Under loss it allows 5% of the work at the other leaf, where it allowed 1% |
| `a_lowered_aim_begins_no_new_cut` was deleted, and a collapse must now follow a second of calm (e8e9045) | **Looser,** and the commit does not mention them. The old one was not wrong: a lowered aim now outlasts its cut by up to 7 s |
| The test of who gets 429 provokes its cut with a delay of 0.4, where it was 0.3 (47fc6bb) | As strict about what it asks. At 0.3, a cut now begins after 3.3 s, where it took 1.6 |
| `the_delay_behind_an_avoided_leaf_is_not_the_regions` was replaced (fb7908f) | **The old one was incomplete, and not wrong.** The fault was with all leaves avoided. The new one covers that, but also requires the opposite of the old one for a single leaf, whose rule was taken back |
| The slow lab that may be silent for long now replies first (4d6c005) | The old one was wrong, for it required finding 20. As strict: the assertion is the same, and the old input has a test of its own |

### How `bench scale` judges its faults

The steps `:kill` and `:cut` count batches as [the standard workload](../docs/evaluation/measuring.md#the-standard-workload) says, and `:cut` is stricter than it need be, since the cut-off researchers' batches count against it.
Waiting 5 s for the last deposits (58936a6) and filling three labs at a time (b94e08d) change how no batch is judged. But a step's `passed` says less than the goals of a full-size run do:

- It does not check that the faults happened. Read `killed` and `restarted_labs`, and for a real cut `good_share_by_second`.
- A restarted lab is excused until its own `/healthz` answers 200, however long that takes. One that is back in the step's last 5 s is never judged, so publish `back_after_ms`.
- The size that was held, the share of the best step, the number of spectra checked and the machines' load are printed, and not judged.
- A late answer is not good, but is never a violation. So "no violation" says nothing of the promise to be on time.

## After the redesigns of 0.3

The audit had not run since the read beside the search, the guesses, the healing tree, the levels and the new rules for overload. It ran on the code of c64056a8, on cores that had five times more work than they could do.
**It needed no change: every scene still provoked its case. Nothing was wrong, lost, revived or leaked.**

| Part | Outcome |
|---|---|
| The 62 cases of removals | All passed |
| Seeds 1, 2, 4, 5, 11 to 15, 19, 31, 32, 41 to 43 and 45 to 49 | No violation. Seeds 3, 16 and 18, which vary 2, 15 and 12, did not run |
| Seed 44 | L3 once: on `global`, a restore of the directory was felt for 5.9 s, where 5 are allowed. That is [F1001](bugs/F1001-slow-deposits-and-behind-on-far-links.md) |
| The planted breaches | All 36 were caught |
| The 15 floods | 13 passed. In `everything`, 34 of 330 batches were partial or refused, and in `abandoned` 7 of 412 had a lab as `stalled`. Both passed when they were played again on 8 cores of their own |
