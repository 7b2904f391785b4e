# Ten failed seeds: what an overloaded machine showed

## The problem

At b690bf5, ten of twelve `chaos` seeds failed, with 1,996 violations. They ran four at a time, beside the audit's
eleven meshes and some builds. The load average was 75 to 232 on 32 cores, and the host took a quarter to a half of them.

| Seed | 9101 | 9102 | 9103 | 9104 | 9105 | 9106 | 9107 | 9108 | 9109 | 9110 | 9111 | 9112 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| Violations | 0 | 0 | 1 | 35 | 122 | 101 | 25 | 8 | 262 | 238 | 4 | 1,200 |
| Good batches, % | 98.8 | 98.2 | 97.4 | 91.8 | 91.1 | **79.8** | **88.7** | 95.7 | **44.7** | **57.3** | 96.7 | **36.3** |
| Client's lag, ms | 118 | 166 | 255 | 281 | 464 | 777 | 392 | 179 | 769 | 447 | 296 | 1,443 |

`chaos` printed only 20 violations a run. Of those 153, five were the floor of 90% and the others late answers. We blamed
the machine, as we had [twice before](faults.md#runs-that-failed-on-time-alone). A pass on a quiet one would have shown
nothing, so we overloaded one on purpose, with 30 to 200 busy loops and 4 to 12 meshes at once. The load average was 260 to 660.

**The machine was only part of it.** There was one fault in the test and two in the system.

## It was no regression

The same seeds at the same time, on b690bf5 and on the last commit that had passed. Violations, and good batches:

| Seed | 9105 | 9106 | 9107 | 9109 | 9112 |
|---|---|---|---|---|---|
| c8c2bd7 | 59, 88% | 120, 57% | 49, 62% | 120, 33% | 7,299, 18% |
| b690bf5 | 76, 90% | 299, 49% | 52, 64% | 178, 32% | 4,771, 21% |

## The test timed its own client

The promise runs from a request's arrival to its answer's last byte. `chaos` timed from before it dialled until its
one busy task had read the answer, and allowed 100 ms for the difference. That blames the gateway for a starved client,
and forgives a gateway that is 99 ms late.

| Option | |
|---|---|
| More slack, or none while the client lags | Weaker, and blind just when a gateway is most likely to be late |
| A thread for each search | Less lag, but still the scheduler's |
| **From just before the first write to the kernel's stamp on the last byte, with no slack** (c8bee92) | Never less than the gateway took, and stricter on a calm machine |

What counts as a good batch, the floors, the load and the faults are as they were. Violations are now counted by promise,
and each kind is shown. The five misses of the floor would fail the new test too. Someone who did not write it planted answers
that came 2 and 30 ms late, and it caught 31 of 32 each time; the old slack let all through. They found no breach that only the old one sees.

Over 36 overloaded runs with both clocks, 20,515 of 98,252 answers were read more than 1.1 s after they were sent.
**Seven were late at the socket.** Six of those came from a gateway that was being killed, and the kernel
stamps unread bytes anew when a hang-up follows them. The seventh took 1,168 ms and is a violation. Either the client lost its core
between its clock and its write, or the gateway did, which is [the gap that remains](../docs/reference/promises.md#4-on-time-or-refused).

## A silent peer passed for a lost deposit

The first run that counted by promise had 20 violations of promise 1. Had there been any among the 1,996, we would not have seen them.

A node came back with an empty disk, and both its peers were too starved to answer within 3 s. It took their silence
for a no, and told its operator to deposit every file again, *or have it retired*. Nothing was lost, and it would have
refilled by itself. But a retirement cannot be undone, so an operator who believed it could have thrown saved data away.
A pause of the peer does the same on an idle machine. We had even written that down as the expected result of a test,
while guarding against the opposite mistake, [a false all-clear](audit.md#findings).

Since 4a4ecfb a deposit is lost only once every peer has said that it lacks it. Until then the node gives no list.
An independent review found two faults in that fix. A running node that was waiting for its peer called itself healthy, and
the advice to start the peer "on an empty disk if need be" could have destroyed the last copy. It now names the peer, and asks for its disk.

That run also failed for want of a recovery: the slow refill was over only as the run's last searches ended.

## The labs gave way to everybody

`up` lowered the labs' priority by 12 steps from 25 nodes on, so that they would give way to the gateways and aggregators
([ticks.md](ticks.md)). But they gave way to compilers and other meshes too, with a fifteenth of their weight.

**Two wrong guesses** came first: that nodes were waiting for the disk, and that relays blamed their children for their own delays.
A mesh in memory did no better than one on disk, and a sample of the threads found the labs ready to run, and not running. The
clue was that seed 922 had 99.8% good beside 921 with 73% and 923 with 83%. An even seed has 20 lab nodes, and an odd one 25.
All five runs that had missed the floor had 25 or more.

Labs now give way only until those of one core together weigh as much as one process (8503219). On 32 cores that is no step
for 25 nodes, 9 for 200 and 19 for 2,000. Good batches, side by side under 100 busy loops:

| Seed | 9107 | 9106 | 9110 | 9109 | 9112 |
|---|---|---|---|---|---|
| Lab nodes | 25 | 25 | 86 | 214 | 40 |
| 12 steps | 71% | 57% | 32% | 30% | 9% |
| **As many as needed** | **99%** | **93%** | 83% | 44% | 16% |

It cost the standard workload nothing. At 200 labs of 100,000 on a quiet machine, with rates held for 30 s, the two took
turns: 1,346, 1,491 and 1,456 spectra a second and core before, and 1,455, 1,538 and 1,591 after. The gain is within the
noise.

## What is left

The three large runs still fail under that load, for want of CPU. With admission off, or with 800 ms of patience for a silent
lab, meshes like 9109 and 9110 stayed within 7 points of the defaults, at 23 to 42% good; neither setting was kept.

In 9112, and under the heaviest load in 9109 and 9110, from a hundred to several thousand searches a run got nothing within 5 s, which counts against
promise 4. The client itself was 1.4 to 22 s behind, and this one verdict is still by its own clock, so we cannot say how
many were the gateway's. In none of these runs was a hit wrong, an answer stale or a deposit lost.

With all the fixes (537d191), eight small meshes shared four cores with 40 busy loops: 856 faults, no violation, and at least 94.6% good.
With 160 loops all eight failed, on the floor, on silence and once on recovery, but again none broke promises 1 to 3.

## The gap before the write

A gateway looks at the clock, and then writes. Stopped in between, it answers late. The audit [measured that gap](audit.md#the-gap-before-the-write),
and b690bf5 made it much smaller. To close it, a timer's signal could be aimed at the writing thread, and empty the write before
the thread went on. We did not build that. It needs `unsafe` in the network's code, and it would still leave the time in the kernel, the
middle of a long answer, and the way to the client. Only the client can keep a deadline whatever happens, and ours do.
(They did not, and [now they do](late-answers.md).)

A later audit met the middle of a long answer: with a load of 18 on 8 cores, 2 of 135 answers of megabytes ended 2 and 69 ms late, after
writes of 80 and 152 ms. A margin for that would take a quarter of the second from every such search, and a busier machine would pass it
again. So the gateway now looks at the clock before every write, and closes the connection once less than 5 ms are left. Such an answer is lost
and not cleanly refused, since its status has gone out. Our clients dropped it before too, but a plain HTTP client on a slow link now needs a longer deadline.
We have not measured how often a new connection over a real network, whose buffer starts small, loses an ordinary answer in this way.
