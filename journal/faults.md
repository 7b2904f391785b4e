# Faults: what `chaos` found

## The problem

The four promises must hold through any crash, pause, partition or lost disk. Unit tests and the seeded
simulation see only the faults that their authors thought of, one part at a time. `spectramesh chaos`
strikes every role of a real mesh at once and judges only what clients saw.
[docs/reference/chaos.md](../docs/reference/chaos.md) says what it does and what fails a run.

## Results

At c93a4d2, on one 32-core machine, nine or ten runs side by side:

| Seeds | Seconds each | Flags | Faults | Good batches, worst run | Violations |
|---|---|---|---|---|---|
| 1-6 | 60 | | 502 | 98.6% | 0 |
| 7, 8 | 60 | `--wan global` | 158 | 98.5% | 0 |
| 9, 10 | 60 | `--directory-replicas 5` | 178 | 98.7% | 0 |
| 11-14 | 240 | `--set leaf.ceilings_from=0` | 1,402 | 99.4% | 0 |
| 15, 16 | 240 | `--wan global` | 590 | 98.7% | 0 |
| 17, 18 | 240 | `--labs 6 --directory-replicas 5` | 658 | 99.7% | 0 |
| 19 | 120 | `--labs 30 --batches-per-s 200` | 142 | 99.3% | 0 |

That is **3,630 faults over 19 seeds and no violation**, with 93,007 answers, 797,864 query spectra checked
against the oracle, and 28,584 deposits. In every run at least 99.8% of the deposits to a healthy lab were
acknowledged at the first try. Seeds 1 to 10 at d0980d2, after a change to how requests are dated: 836
faults, no violation, at least 98.9% good. Again at 892626c, after changes to scheduling and hedging: 835 faults,
no violation, at least 98.5% good and 97.2% acknowledged.

An independent audit ran twelve new seeds at 5e96639, for 90 s each, two at a time beside its own meshes:

| Seeds | Flags | Faults | Good batches, worst run | Violations |
|---|---|---|---|---|
| 9101 | | 142 | 99.7% | 0 |
| 9111, 9102, 9103 | `--lab-replicas` 1, 2, 3 | 388 | 99.3% | 0 |
| 9104-9106 | `--wan global`, the last two with `--lab-replicas` 2 and 3 | 364 | 97.8% | 0 |
| 9107 | `--directory-replicas 5` | 142 | 100% | 0 |
| 9108 | `--set leaf.ceilings_from=0` | 124 | 99.2% | 0 |
| 9109 | `--labs 128 --set leaf.ceilings_from=0` | 132 | 97.3% | 0 |
| 9110 | `--labs 64 --wan global` | 114 | 97.8% | 0 |
| 9112 | `--labs 30 --batches-per-s 200`, with AVX2 | 136 | 99.9% | 0 |

That is **1,542 faults and no violation**, with 47,222 answers, 417,475 query spectra checked and 24,343 deposits.
Every deposit to a healthy lab was acknowledged at the first try. During 9109 and 9110 the load average reached 72, and
the client ran up to 208 ms late. The same seeds and flags at 45a0abf, the audit's fix: **1,530 faults and no violation**,
416,945 query spectra checked, at least 95.4% good (seed 9106), and every such deposit acknowledged at once. The load
average reached 93. Once more at c8c2bd7, three at a time: **1,551 faults and no violation**, 412,674 query spectra checked, at
least 96.7% good (seed 9104), and every such deposit acknowledged at once. The load average reached 47, and the host took up to
27% of the CPU time over half a minute.

**At b690bf5, ten of those twelve seeds failed**, on an overloaded machine. [overload.md](overload.md) has those runs, and the
three faults that they led to. Since then `chaos` times answers at the socket, and allows them no slack.

At 537d191, with the same flags and four at a time. Each round was run once.

| Seeds | Beside them | Load average, and the host's share, at most | Faults | Query spectra checked | Good batches, worst run | Violations |
|---|---|---|---|---|---|---|
| 9301-9312, new | Nothing | 19 and 4%, once earlier work had ended | 1,477 | 403,500 | 98.0% | 0 |
| 9101-9112 | Nothing | | 1,554 | 418,859 | 97.5% | 0 |
| 9101-9112 | The audit's 13 meshes, and two builds | 45 and 11% | 1,555 | 413,085 | 96.9% | 0 |

Every deposit to a healthy lab was acknowledged at the first try. The last row is the arrangement that had failed, but the host was
much kinder, so it is the lighter test. Under a load like the first, five of the seeds were tried after the fixes, and
the three largest [still failed](overload.md#what-is-left). Under a far heavier one every run does.

On the final code, d69c600, twelve more new seeds (9401 to 9412) ran with those flags beside the audit's meshes: **1,584 faults and no
violation**, 397,966 query spectra checked, and at least 95.8% good.

### Recovery

Seconds from a fault's end until its victims are healthy and, for a lab or gateway, an answer shows it:
median / worst (number of faults), over the 19 runs at c93a4d2; at 537d191 the worst was 13.7 s. Health is polled every 50 ms. For a lone lab that lost
data, the clock starts when its files have been sent again.

| | Directory | Gateway | Aggregator | Lab |
|---|---|---|---|---|
| Kill | 0.21 / 3.7 (82) | 0.62 / 10.3 (112) | 0.10 / 0.6 (245) | 0.21 / 15.4 (278) |
| Crash loop | 1.69 / 2.4 (18) | 0.74 / 8.7 (26) | 0.10 / 0.6 (55) | 0.46 / 12.6 (64) |
| Pause | 0.10 / 2.3 (87) | 0.42 / 2.9 (93) | 0.10 / 0.5 (234) | 0.10 / 0.6 (228) |
| Partition | 0.10 / 0.5 (52) | 0.21 / 6.2 (95) | 0.06 / 0.7 (197) | 0.10 / 0.6 (184) |
| One-way cut | 0.10 / 0.6 (62) | 0.21 / 4.9 (76) | 0.10 / 0.6 (185) | 0.10 / 0.7 (206) |
| Reset | 0.11 / 0.4 (16) | 0.16 / 0.9 (21) | 0.12 / 0.9 (63) | 0.11 / 1.0 (63) |
| Old disk | 0.21 / 4.1 (64) | 0.31 / 6.9 (33) | 0.10 / 0.6 (41) | 0.20 / 10.5 (200) |
| Empty disk | 0.21 / 4.0 (60) | 0.21 / 7.2 (30) | 0.10 / 0.6 (62) | 0.21 / 7.8 (194) |
| Corrupt disk | 0.21 / 2.9 (40) |  |  | 0.10 / 12.4 (126) |
| Old disk, leader cut off | 0.21 / 3.5 (38) |  |  |  |

The worst cases are labs and gateways waiting for a directory that had no majority at the time: all but
two of the recoveries over 5 s, and those two took 5.0 and 5.7 s on `global`. The disks here are a few
megabytes, so a full-size lab will take longer to refill.

## Bugs found

No unplanted bug gave a wrong hit, a stale answer or a lost deposit.

1. **A paused gateway answered after the deadline** (92 answers in 7 of 10 runs). It dated a request when its
   handler began, so one that had sat in the socket through a `SIGSTOP` looked new and got a 200, seconds late.
   The first `chaos` excused this, on the wrong guess that a gateway cannot know; five runs and 634 faults
   passed. It showed when the check was tightened (3f8c650). fb94710 had a thread notice pauses, and d0980d2
   replaced that with the kernel's receive time, which also covers a gateway that is short of CPU.
2. **A lab with three nodes, two of them healthy, stayed missing through a directory outage** (seed 9). The
   healthy nodes said "I vouch for a higher count", which the gateway needs to hear. The leaf took that for a
   failure, tried the node that had just restarted, and passed up its "behind" instead. Fixed in 27411a0.
3. **A node took a silent peer for proof that deposits were lost.** Fixed in 4a4ecfb.
4. **The launcher's labs gave way to every other program.** Fixed in 8503219. Both showed only on an [overloaded machine](overload.md).

The [independent audit](audit.md) and [review](review.md) found more, among them a lab that stayed behind
through an outage because the reply with its deposit's number was lost (fixed in de7adaa).

## Three seeds under the floor

At 9315833, `chaos` also restored the directory, slowed links and CPUs, and withdrew deposits. It broke no promise, but three
seeds missed the floor of 90% good batches. We judged every line of their logs again by the floor's own rules, which gave
the very counts that the two `global` runs had printed. The batches that were not good, by the reason for their missing labs:

| Run | Good | Not good | `behind` | `unproven` | Both | `overloaded` | `deadline` | Other |
|---|---|---|---|---|---|---|---|---|
| Seed 9, `global`, 120 s | 84.3% | 524 | **321** | **87** | 26 | 15 | 64 | 11 |
| Seed 38, `global`, 60 s | 84.4% | 276 | 14 | **237** | 15 | 0 | 5 | 5 |
| Seed 39, `lan`, 60 s | 89.8% and 87.7% | 163, in one of the two | 0 | 1 | 0 | **99** | 48 | 15 |

**`unproven`: a lab that had confirmed was punished for its next deposit.** After a restart of the directory, a lab confirms and at once takes
the deposits that have been waiting. For another second or two its gateways still ask it to vouch for the old count, and it could
vouch only for the newest. That was far stricter than the promise, which allows 10 s. A lab now remembers when each recent count was last
known to be complete, and vouches for it until 8 s after that (0e01605). The same cures the misses at the end of every long outage, and at a gateway
that alone is cut off. The other way, for the gateway to ask again with the new count, costs a second round trip, which far labs do not have time for.

**`behind`: one read too many.** A far lab came back after a restore, and had 1.8 s before the directory lost its majority for 15 s. It read
the directory and recorded its deposits again, but the read that was to follow never returned, and until then it served nothing.
The directory grants exactly the numbers that were asked for, so the lab now serves as soon as it has, and only deposits wait (04bf3bf).
A lab whose reply is lost must still stay out.

**`overloaded`: a wrong guess.** We blamed the new slow links. It was an old fault, a leaf that could not send to some of its labs but
heard them. Each outline of a new deposit ended such a lab's probation, so the leaf asked it again, got nothing, and in the end took it
for overloaded. Nobody asks an overloaded lab by its other leaf, and the leaf went on shedding for 3 s after the cut. Now only an answer ends probation (cdb59aa).

Reading the shedder showed one more. It counted a declined request as offered and never as served, so a slow lab that declined four
requests in five worked only 69% of the time in a model, while its leaf shed the rest. It now works over 90% (77be1b4).

At 12f3c94, with these fixes, each run alone on a machine of 8 cores. These are all the runs that were made:

| Seeds | Network | Seconds each | Faults | Good batches, % | Violations |
|---|---|---|---|---|---|
| 9, 7 | `global` | 120 | 308 | 98.0, 97.8 | 0 |
| 38 | `global` | 60 | 75 | 95.5 | 0 |
| 39, once on each of two machines | `lan` | 60 | 207 | 96.4, 95.1 | 0 |
| 101, 102, 107, 108, 110, new | `global` | 60 | 388 | 98.5, 95.6, 98.5, 98.9, 97.1 | 0 |
| 103-106, 112, new | `lan` | 60 | 466 | 99.3, 99.8, 98.0, 96.9, 99.3 | 0 |

At least 98.4% of the deposits to a healthy lab were acknowledged at once. Nothing in `chaos` was changed for them.

**What is left** is mostly `deadline`: 178 of the 336 batches that were not good in seeds 9, 38, 39 and 102. An aggregator that is slow but never silent is not hedged, and a lab's first
leaf is preferred however slow it is. Its leaf may also blame the lab, and shed for it. A late pong would show that the aggregator is the cause, but
moving work on that sign could make a saturated mesh swing, and we have not measured it.

## Restores that take a lab's disk too

From 303f664 on, `chaos` spoilt no lab's disk while the directory was being restored, because its checker could not cope with a number
that is given twice. That is exactly where a stale hint retired a new deposit. It also revoked nothing, and sent each change of policy
until every node had it. So it passed a system in which removed things came back.

| Way to judge a lab that may have forgotten | Trouble |
|---|---|
| Do not let it happen | It hid the fault |
| Send the lost files again in their old order | No number goes to another file, so it hides the same fault |
| Ignore that lab's answers for a while | The wrong answers below all came within 2 s of a loss |
| **Hold each answer to the old numbers or to the new** | The checker must guess the numbers of files that were under way |

We took the last, and [chaos.md](../docs/reference/chaos.md#what-a-restore-excuses) has its rules. Two labs now lose a disk at each restore,
since chance alone seldom brings the two together. All runs were on `lan`, several side by side on a machine of 32 cores.

| System | Seeds | Outcome |
|---|---|---|
| 76c8faa | 1-6 for 60 s; 11, 12 for 30 s | Seven failed, and seed 1 was stopped before its verdict. Blocks were lost (4-6, 11), new deposits were left out or retired for good (2-4, 11, 12), and a revoked token, member and lab came back (11) |
| With the fixes for restores | 1-8, 60 s | Three passed. Seeds 3, 4 and 8 found a new fault, and seeds 1 and 2 a gap in the test |
| With both mended | 1-10, 60 s | No violation in 982 faults, with 24 restores and 26 lost ledgers. At least 96.5% of the batches were good |

One more round of the second kind is not counted, because the machine's disk filled.

**The new fault: a pin only counted retirements.** A lab withdrew deposit 5, forgot that together with the directory, and withdrew
deposit 10. A gateway with the old view asked it to leave out "the first retired deposit". The answer listed 5 as retired, and lacked 10.
That lasted a second, and would have lasted as long as a gateway was cut off. Each request now carries a checksum of the list.

**The gap in the test.** A file's name is kept in the file and in the directory. When a restore and a corrupt file took both, the lab asked
for the deposit by its digest, as its guide says, and the operator that `chaos` plays knew only names. It now compares digests too, but
only after a restore.

**A name that stayed unknown.** Seeds 2 and 22 later failed 9 runs of 12 at the last check. After such a deposit was sent again, the lab
listed it without a name until its next start, because it remembered only the names in files that it had read. It now remembers those that it writes,
and those seeds passed six runs of six. So did seeds 23 to 25, and 26 and 27 on `global`.

## Can it fail?

The first runs were clean, which proves nothing. So five bugs were planted in a scratch copy of the real
nodes, at 7b44a02 with the hiccups added, and each was given seeds 1 and 2 for 60 s.

| Planted | Violations | Seen as |
|---|---|---|
| A crash loses the last 5 s of deposits, as if they had not been synced | 61, 140 | A lab asks for a deposit that no fault destroyed |
| A gateway's view never expires | 15, 15 | A deposit is left out 10 s after its receipt |
| A threshold is taken from a list of fewer than k hits | 357, 365 | Hits missing |
| Merging does not recognise a hedge's twin | 2, 2 | A hit twice |
| A replica boots under its old identity, as in plain Raft | 285, 528 | Numbers reused, wrong hits, no healing |

**The hedge bug survived at first**, in four runs of four. Both twins must arrive while the batch is still open,
and with faults that last seconds the first copy comes long after the answer has gone. `chaos` had no fault that
is merely slow. Hiccups (229838e) hold an aggregator for 200 ms and a lab for 300. Two catches in a minute is
still thin; the seeded simulation is the stronger check here.

A toy mesh kept the five as tests of the checker until 3e3e42c. Now `scripts/plant-bugs` plants them in the real code,
and `crates/testbed/tests/checker.rs` tests the checker.

## Where the test itself was wrong

**It demanded the impossible of a node that restarts without a directory.** Seed 9 had 83% good batches, before
and after the second fix, because a lone lab restarted early in a 15 s outage. It may have an old disk and
cannot find out, so the promises oblige it to stay missing, yet the floor counted it healthy after 5 s.
ad526ab excuses such a node until the majority is back. An independent review agreed for labs, and found that
for gateways the change had also switched off the deadline check; 2a55bf0 restored that. No limit, workload or
seed was changed.

**It timed its own client.** [overload.md](overload.md#the-test-timed-its-own-client) has the replacement and its review.

**A search that was meant to be hopeless was not.** A test of deadlines failed once, because the answer was complete. The search took
only 0.5 to 0.9 s on an idle core. It now takes over 4 s (4b50569), with the same deadline and assertions. An independent review
agreed, and found that no test sees a lab that claims coverage after running out of time.

## Runs that failed on time alone

| Commit | Load average, 32 cores | Outcome of seeds 1 to 10 |
|---|---|---|
| da05b1a | not recorded; other builds and tests were running | 2 runs had one answer each at 1.15 s |
| c4e4b0c | 260, beside a mesh of 2,000 labs | 9 runs failed: 67 late answers, and 7 runs under the floor (worst 76%) |

Nothing in them was wrong, stale or lost. The late answers of separate meshes fell in the same few seconds of the
clock, and in the first round the client's own log shows it standing still for up to 0.7 s. So the machine is the
likely cause, but these records cannot say how much of the delay was the client's and how much the gateway's. The
audit later showed that a starved gateway could indeed answer late, which d0980d2 made rare, but [not impossible](audit.md#findings).
Under such load `chaos` [failed again](overload.md) at b690bf5.

Two things in the client made it worse, and were mended without touching a limit: it wrote files on the task that
times answers (22b23de), and once behind it sent only one batch each time it was scheduled (7134a1c). It now
reports its own lag, which excuses nothing: at most 27 ms in the runs of the first table.

At c0b879d, twelve new seeds ran for 60 s each, alone on 8 cores: 2710 to 2721, the odd ones on `global`. There was no violation in 1,006 faults. In order of
seed, 99.1, 98.5, 99.5, 97.4, 98.6, 96.6, 97.2, 98.3, 99.4, 97.6, 99.6 and 96.0% of the batches were good.
