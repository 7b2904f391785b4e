# An accepted loss, without the directory

## The problem

`chaos --seed 1799554796 --seconds 120` lost 156 of 2,489 batches at 141b03b0, on eight quiet cores that three runs shared.

| Kind | Batches | Cause |
|---|---|---|
| `behind`, at one gateway | 104 | It was paused while a lab lost deposits in a restore and its curator accepted that. It woke in an outage of 14 s |
| `behind`, and then `damaged` at all gateways | 24 | The directory was restored again, from before the acceptance. That gateway reported the same loss, which had to be accepted twice |
| `deadline` and `overloaded` | 18 | Thin links and slow aggregators, mostly while their twins were down |
| Refused | 6 | The same gateway, in the 3 s in which a waking one tries the directory |
| Others | 4 | |

So one cause had 128 ([W460](bugs/W460-gateway-sleeps-through-an-acceptance.md)).

## What we built

A replica signs a notice when a lab has no open loss left (`directory/state/notices.rs`), and aggregators pass it on as they do the others. It has the accepted records, the lab's hash and retirements now, and the eras that were over by then.
The gateway moves its pin there, and its witness too. The lab must still vouch. So the gateway ends as if it had read the directory once and had been judged.

**The hard part is to know that the acceptance is later than the sighting.** Eras have random names, and a notice can be old.

| Option | Outcome |
|---|---|
| The gateway has not heard of this acceptance | Unsafe. It may come from a history that a later restore has abandoned |
| The lab says that it is in the notice's era now | It needs a request of its own. One node of a lab can also be cut off in an era that the gateway has left |
| The gateway's era is an ancestor of the notice's | Sound, but it fails whenever the directory restarted between the backup and the restore |
| **An ancestor, or an era whose opening the keepers have given back** | Chosen. An era runs only once, so it cannot hold the record of a later one |

## Wrong guesses

- **"An empty pin will do, since the lab names its state."** The first draft passed its scenes. But it gave up the deposits that the lab had kept, too, so a second loss would have been silent at that gateway. Hence the hash in the notice.
- **"Only the pin is wrong."** The trace showed the second acceptance. The witness must also count the acceptance as heard, or it would later excuse a loss of what came after.

## What is left

The notice lasts only until the directory next restarts, and an aggregator of 0.4.0 does not pass it on. None is made for a lab that is unconfirmed when the keepers check in.
A gateway that has read the era, and is cut off between the finding and the acceptance, keeps the lab `damaged`. In all these cases the lab is missing at that gateway until it reads the directory, as before.

## `chaos` afterwards

Each cell is one run of 120 s. Two seeds of both builds ran at a time, on eight cores of an AMD EPYC whose other cores and disk were in use. No answer was wrong, stale or late.

| Good batches, with seed | 1799554796 | 81001 | 81002 | 81003 | 81004 | 81005 |
|---|---|---|---|---|---|---|
| 0.4.0 | 84.4% | 99.3% | 98.3% | 87.7% | 97.9% | 94.8% |
| 78f49acc | 95.9% | 97.1% | 99.0% | **86.7%** | 97.8% | 98.0% |
| Refused, 0.4.0 and then 78f49acc | 5, 25 | 1, 55 | 6, 6 | 1, 28 | 13, 10 | 18, 17 |

**The goal of 98% is missed on four seeds of six, and 81003 misses the floor of 90% in both builds.** The new build also refuses more, on three seeds. We did not find the change that began that.
Runs on the first seed differ by more than the fix gains, since faults shift against each other. On a busier host 0.4.0 had 94.8%, 141b03b0 93.7%, and the fix alone 92.4%.
That run of 0.4.0 also counted one closed port at a working gateway, which we did not trace. In neither run with the fix did the sleeping gateway lose a batch to the accepted loss.

| What is lost now | Batches | Why it stays |
|---|---|---|
| A lab restarts 40 ms before an outage of 14 s (81003) | 293 | A restarted node cannot trust its disk before it has read the directory. `chaos` excuses only a restart within an outage, and we left that rule alone |
| Labs restart in an outage, and the directory returns twice for 2 s (the run with 92.4%) | 113 | Labs may not call in the 2 s after a restart, in which revocations come back. That guards against stolen keys |
| A lab is `behind` for 3.4 s in a restore (the first seed) | 51 | It had a withdrawal under way as the directory went down. We did not trace it further |
| 429, `deadline` and `overloaded` around thin links | 20 to 60 a run | [F1040](bugs/F1040-chaos-misses-its-floor-on-a-seed-with-slow-links.md). On 81001, one regional's thin link of 3.3 s was followed by refusals for 8 s |

In two earlier runs a lone lab was `stalled` for seconds with no fault of its own, and not again with those seeds. Cuts then lasted up to 3.6 s longer than planned, as if the file of faults had been slow to save. So a hiccup, which excuses nothing, probably did too.

**An attempt at F1040 failed** (b14339fb, reverted). Of two avoided twins it preferred the one whose last queue was older. Its scene has one twin turn thin just after the other has recovered.
Seven of its eight cases were good after a second without the rule. The eighth had 0 and 25% in its first two seconds, with the rule and without. We did not run it on processes.
