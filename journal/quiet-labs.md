# What a batch waits for in a quiet mesh

**The rules below are not in the product.** They are ff70d620 and 1761f5c8, and 6c0556b0 takes them out, since [one fault test fails with them](#why-they-are-out). Revert that commit to have them back.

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

Rule 1 gains about 115 ms, and rule 2 about 290. [Hurrying](thresholds.md#hurrying) and rule 3 together gain the other 115 ms. Rule 3 was not timed by itself.
The checks cost about 0.5 cores, which is 0.25 ms a second for each lab and its leaf together.

**Stalls still add 46, 37 and 28 ms, where the goal was 30.** A stall that began in the last 0.8 s is not known yet. Quicker checks would cost idle labs more, and quicker verdicts would strike healthy ones.
In virtual time, `stalls_add_little_to_the_median_wait_at_any_load` holds them to 30 ms.

## Why they are out

With them, 79 of the 80 overload simulations pass, and all other tests of the search. `a_slow_links_queue_drains_and_holds_up_no_other_lab` fails on its seed: after 35 s a slow lab's queue reaches 1.6 s, where 1 s is allowed.

We traced that run. The lab's cut was steady near 3.3, where it lets about five batches a second through, by their random priorities. Five came within 0.3 s. A leaf turns batches away only once the oldest is 450 ms late, so nothing stopped them.
The rules do not cause that. They change which batches meet the cut. On an earlier commit, three seeds passed with them, and one of the three failed in the same way with them switched off.

The cure that we would try is to send a lab under a cut no more than it can answer in time, by what it owes and its pace. That touches every test of slow labs, and was not built.

`single_spectra_are_served_beside_a_hundred_runs_that_each_send_little` sits at its limit too. On six other seeds of that earlier commit it passed three times with the rules, and three times with them switched off.
Where we looked, its losses came in the ninth and tenth second after the runs began.
