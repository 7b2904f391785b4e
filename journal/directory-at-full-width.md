# The directory at full width

## The problem

[At full size](where-the-time-goes.md#the-full-size-with-050) the three replicas took 3.1 to 3.7 cores, and a deposit's receipt took 2 to 4 s. Then we restarted the whole mesh, and **it did not come back.**
The replicas filled all their threads, and lost each leader within seconds. After 80 s we stopped all labs and let them return over a minute, which worked. This is W650.

That mesh has 672 [keepers](../docs/design/removals.md#keepers), far more than any run since keepers were brought in. Does the same width show it with thin labs, and does a cure hold there?
That takes 2,700 processes, and the replicas need cores of their own, so we used 16 machines of 4 cores.

## The causes

Flat profiles of the replicas showed searches of trees of names, their copies, and timers. We found the rest by reading.

| What happened | Why it grows | What happens now |
|---|---|---|
| The leader reviewed all keepers for each one's word, one review at a time | 336 words a second, at some milliseconds each. The queue never ended, so keepers probably passed for silent: a gateway heard of about 190 new records in 20 minutes, which we take for panels | All words that come before a review share it, and reviews get a tenth of a core |
| While an era was closed, each refusal worked out the awaited keepers anew, and named them all | 2,000 labs try again and again | The names are rationed likewise, and a refusal has twenty. Whether to refuse is never cached |
| While an era was closed, each keeper brought the word of every other that it had heard, four times a second | The square of the keepers, with a signature each | All keepers together send 2,000 words a second. Up to 22 keepers bring every word, as before |
| Four times a second, a replica looked through all leaves for each regional's region | Leaves times regionals | One pass |

## The result

By turns, on one set of machines, with `--labs 2000 --spectra-per-lab 20000 --deposit-size 1000 --fan-out 4 --regionals-per-region 16 --gateways-per-region 4 --no-stalls --steps 4:10:25`. The four changes were not timed apart.

| | 5097b25a | With the changes |
|---|---|---|
| From a restart of all nodes until the load starts, 7 s after every lab is searched | **Never:** no lab after 215 s, nor after 150 s in a second run | 58, 60 and 60 s |
| Cores of the three replicas, and of the busiest | 2.05 and 1.43, in the first start | 1.05 to 1.12, and 0.42 to 0.61 |
| Good, of 100 batches | 100, in the first start | 98, 97 and 100, just after the restart |
| The median receipt | 0.9 s | 1.1, 0.8 and 1.5 s |

## What is left

- The replicas still lost their leader at least three times in the first 40 s of the run that we watched. Each shared four cores with 140 to 170 processes that were starting. Raft's own messages have no threads of their own.
- A receipt is no quicker here, so this does not explain the slow ones at full size. The mended code has not run at that size.
- If only one of 672 keepers can reach the directory, it now needs about four minutes to bring the words of half.
- CI has no mesh of this width. Unit tests hold the two rations.
