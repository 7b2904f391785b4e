# What a batch waits for in a quiet mesh

The rules below are ff70d620 and 1761f5c8. They were taken out for a while, since a fault test failed with them. [A slow lab's pace](#the-test-that-kept-them-out) cured that.

## The problem

At one small batch a second, 2,000 labs answered in a median of 612 ms, against a floor of 350. With 1% of them stalled it was 849 ms. Under load the same mesh was quicker.

- **Lost packets.** A batch sends about 4,000 packets between leaves and labs, and the network loses 0.1%. TCP sends a packet again as soon as a later one has arrived, but takes over 200 ms to miss one that was alone. Under load the next tick's frame is that later packet.
- **Stalls.** A new stall begins every 1.5 s, and a leaf learnt of it only from a request. So most batches waited for a verdict.
- **Ticks.** The issue blamed these, but an idle leaf already sent at once. They cost time only at middling loads, where a tick gathers one or two requests.

## The rules

1. A lab whose answer is a little late gets one ping, which makes TCP notice the loss.
2. A lab's first leaf pings it after 300 ms of quiet, while the mesh has been searched in the last five minutes. If it stays silent, its other leaves check it too.
3. There is no tick until a full one would gather a request, and it has its full length at four, or once labs are busy. It grows at once and shrinks over seconds.

A lab that takes over 100 ms beyond its round trip gets neither ping. On a thin link they would wait behind frames of one size, be equally late, and pass for a longer route.

## Each rule by itself

2,000 labs of 20,000 and batches of 10, at one a second, on 32 cores of a virtual AMD EPYC. The variants took turns on seeds 7821 to 7823, for 18 to 22 s each, so a median rests on about twenty batches. No checked answer was wrong.

| Median wait, ms | No stalls | 1% stalled | Cores used, with stalls |
|---|---|---|---|
| 0.4.0 | 646, 619, 649 | 782, 800, 767 | 2.7, 2.6, 3.0 |
| **All rules** | **398, 424, 404** | **444, 461, 432** | 3.3, 3.3, 3.7 |
| Without rule 1 | 540, 510, 516 | | |
| Without rule 2 | | 716, 732, 757 | 2.8, 2.8, 3.1 |

Rule 1 gains about 115 ms, and rule 2 about 290. [Hurrying](thresholds.md#hurrying) and rule 3 together gain the other 115 ms.
The checks cost about 0.5 cores, which is 0.25 ms a second for each lab and its leaf together.

**Stalls still add 46, 37 and 28 ms, where the goal was 30.** A stall that began in the last 0.8 s is not known yet. Quicker checks would cost idle labs more, and quicker verdicts would strike healthy ones.
In virtual time they add 28, 17 and 17 ms at 0.3, 1 and 10 batches a second, and `stalls_add_little_to_the_median_wait_at_any_load` holds them to 30.

## Ticks by themselves

200 labs of 100,000 at 40 batches of mean 100 a second, on 32 cores of a virtual AMD EPYC. One build changed its rule while the mesh ran, by turns for 8 s each on seeds 7841 to 7843. No checked answer was wrong.
We meant to simulate the global network, but `up` defaults to `--wan lan`. So these waits have no round trips and no losses, and show only what the nodes add.

| | Median wait, ms | Cores | Frames to labs a second |
|---|---|---|---|
| Always the full tick, as in 0.4.0 | 48, 50, 47 | 3.1, 3.1, 2.9 | 4,200 |
| **Rule 3** | 44, 43, 42 | 3.2, 3.1, 3.0 | 5,200 |
| No tick at all | 17, 17, 16 | 3.7, 3.7, 3.6 | 7,900 |

So rule 3 gained only 5 ms of a possible 31 there. It grows at once and shrinks slowly, so it follows the peaks of the rate and of the slowest lab's wait.

With the global network we ran 200 labs of 20,000 at the same load, with 1% stalled. That was one mesh on eight cores of a busy host, by turns for 8 s each. Every batch was good, and no checked answer was wrong.

| | Median wait, ms | Cores | Frames to labs a second |
|---|---|---|---|
| Always the full tick | 415, 413, 412 | 3.1, 3.0, 3.3 | 4,300 |
| **Rule 3** | **385, 388, 389** | 3.2, 3.1, 2.8 | 6,100 |
| A quarter of the rate counts, and 10 ms less of the wait, which leaves hardly any tick | 378, 381, 378 | 3.5, 3.5, 3.4 | 7,800 |

**Here rule 3 gains 26 ms by itself,** and nearly all batches were hurried. A few minutes later 0.4.0 took 521, 522 and 523 ms there, on 2.6, 2.5 and 2.8 cores.
That makes 0.74, where the goal is 0.75. But the two releases did not take turns, and these labs are a fifth of the size for which the goal was set.

Shorter ticks would gain 8 ms more, for a seventh more CPU, so we kept rule 3. Two designs of them were built.
One let a leaf with few labs begin its ticks at a higher rate, and failed three of the first 33 overload simulations. The other began them at two requests a tick and a wait of 12 ms, and passed all 80.
It is in the history as "Hold no batch for a tick while labs are idle and batches are few", and was not timed itself.

## The test that kept them out

`a_slow_links_queue_drains_and_holds_up_no_other_lab` gives one lab a link that carries a fifteenth of its work, and allows a queue of 1 s after 35 s. With the rules it failed on its seed, as it does on others without them.
We had traced that to a cut, which lets batches through by their random priorities: five came within 0.3 s, and a leaf turned nothing away until the oldest was 450 ms late.

So the leaf now foresees a request's wait, from the spectra that the lab owes and its *pace*: the time for which it has lately owed a reply, over the spectra that it answered. The limit is the same 450 ms.

| With the pings and ticks, on seeds 1 to 40 | Seeds passed | Longest queue after 35 s | Batches that cover the slow lab |
|---|---|---|---|
| Only the age of the oldest request | 33 | 3.1 s | 1.4% |
| The pace, while the lab has a cut | 32 | 2.0 s | 1.7% |
| **The pace, until the lab has shown that it keeps up** | **40** | 0.54 s | 1.8% |

**Our first cure passed the test's own seed, and cured nothing.** In each of the five failures that we then traced, the burst came from the lab's other leaf. A regional had sent it about 150 ms of work, as it does when a packet to the first leaf is lost.
That leaf had long dropped its cut, and put 1.5 s on the link with its first frame. So the pace now outlives the cut, and is dropped only after 50 prompt replies in a row.

- **It is one more rule, not one fewer.** It widens the test for hopeless requests, and the age stays for a lab that is silent. We did not try whether it makes another rule needless.
- **A lab that never had a cut is not held to a pace.** One lost packet, or the fixed cost of a small batch, would pass for a slow link. So the first flood at each leaf is as before: 10 to 20 s of queue in this test.
- **A leaf that stands by may keep an old pace for long.** A lab that has recovered meanwhile can miss part of that leaf's first frames, until its first replies are back.

All 80 overload simulations pass on their seed. Only this one ran on other seeds. `single_spectra_are_served_beside_a_hundred_runs_that_each_send_little` had passed three of six other seeds, with the pings and without.

On real processes we ran twelve probes of slow labs, stalls and thin links. Ten passed, and that of the open F1334 failed as expected. The mesh of `long_reply_passes_for_a_stall` did not start, for a reason that we did not find, and the probe passed when it was run alone.
