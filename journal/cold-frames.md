# What a frame costs among 2,000 thin labs

## The problem

Among 2,000 labs of 20,000 spectra, 400 batches a second took 19 of 32 cores, and the median batch waited 670 to 700 ms. We wanted 500 ms, and 900 batches a second.
[The last attempt](tier-costs.md) had profiled a mesh of the wrong proportions.

**The wait is met, at 475 ms. The rate is missed:** 560 passed twice and 640 once, where 0.2.0 passed 480 once. Among 200 labs of 100,000 we saw no gain, and perhaps a loss.
Most of the shorter wait comes from the new guesses, which spare a small batch its first wave. This page has the rest.

## Where the time goes

From `perf`, Linux included: 500 labs on 8 cores of Zen 5, two regions, four leaves, ticks of 100 ms, and 600 batches a second of mean 10.
A frame then has about 50 requests, 400 queries and 64 KB. The cells are µs for a frame, before and after steps 1 to 6 below, from one run each.

| | All | Index | Linux | Allocator | TLS and copies | tokio | Decoding, encoding | Budget and log | Relay, shedding, routing | Hits |
|---|---|---|---|---|---|---|---|---|---|---|
| Lab | 490, 410 | 162, 151 | 76, 61 | 45, 40 | 42, 24 | 35, 27 | 36, 29 | 30, 34 | | 4, 4 |
| Leaf | 228, 239 | | 45, 42 | 17, 18 | 34, 29 | 10, 12 | 10, 13 | | 62, 76 | 23, 22 |

A nearly empty frame still took about 180 µs at the lab and 60 at the leaf. An idle lab takes 0.14 ms a second. A lab's other threads, which take deposits and save budgets, took 6% of all CPU, half of it in Linux.

| A lab's, for each write | Waits in `epoll` | Reads | Reads of the CPU's clock | Page faults | Sleeps |
|---|---|---|---|---|---|
| Before | 2.2 | 1.6 | 6.1 | 1.8 | 1.2 |
| After | 1.2 | 0.9 | 4.9 | 0.2 | 1.2 |

**The floor,** estimated: one wake, one read and one write take 50 µs in Linux, AES takes 10, and the search 150. That is 210 at the lab. The leaf needs 40 in Linux, 12 for AES and 10 for one copy.
The system calls of the socket are now at their floor, but **the lab is still at twice its floor, and the leaf at four times.** The rest is spread over hundreds of functions, each of which waits for its first read.
On these virtual machines a random read takes 476 ns in small pages, and still 294 in huge ones.

## The changes

| | Change | Its own gain |
|---|---|---|
| 1 | **Records are sealed and opened where they lie.** rustls only makes the handshake and the keys. A long frame is used in the buffer that it was read into | With step 2, 6 and 5% of a lab, from old and new labs in one mesh on busy cores. By the profile, 5 µs at the leaf |
| 2 | A lab yields to its writer only if another frame is waiting | One `epoll` of two, and by the profile a quarter of that gain |
| 3 | A leaf works out the query entries only for the labs that it asks | By the profile, 3 µs |
| 4 | A gateway or regional chooses a path once for all labs that share a **way** | Not timed alone. With step 6, gateways took 0.65 cores for 0.84 |
| 5 | **Long ticks are each lab's own,** and shorter for a far lab. The leaf splits its requests every 12 ms | See below |
| 6 | `up` starts a crowded mesh **at the same addresses**, and each gateway with one thread | The addresses: 20.3 cores for 21.8 among 2,000 labs, of which labs 10.9 for 12.0. One pair |
| 7 | **Long ticks follow the load:** 60 ms, and up to 60 more while labs wait | 470 ms for 513 at 400 a second, on 18.2 cores for 14.4. That run also hedged sooner |

Steps 1 to 6 together, on the 500 labs: 5.0 cores for 5.5, and a median of 534 ms for 600. In the runs under `perf` it was 629 for 684.

**Step 6 is a gain of the test bed, and 0.2.0 would have it too.** Sixty labs take turns on a core, and we think that each finds the branch predictor untrained, since its code lies elsewhere.
A real lab has a core of its own. Nodes that other machines can reach keep their random addresses.

### Ticks

With one tick for all, a leaf worked through 125 labs in a burst of over 30 ms. Every batch waited for that, and gateways counted it as a queue at the labs.
With ticks of their own, the median lab's delay is 2 ms. Each row is one run of 8 s among 2,000 labs on 32 cores of Zen 3, one after another on the same mesh.

| Guesses | Batches a second | Tick, and how it grew | Other settings | Good | Median | Cores |
|---|---|---|---|---|---|---|
| Old | 400 | 100, by a third of the wait | | 99.4% | 682 | 21.8 |
| | 400 | The same | No stalled labs | 99.8% | 641 | 22.4 |
| | 400 | The same | No stalled labs, beats of 25 ms, equal ticks | 99.8% | 654 | 21.9 |
| | 400 | 70, fixed | Naps of 2 ms, default patience | 63% | 673 | 21.9 |
| New | 400 | 100, by the wait | | 100%, 99.97% | 508, 513 | 15.0, 14.4 |
| | 400 | 60, by the wait | Default patience, as in all below | 100% | 470 | 18.2 |
| | 400 | The same | No stalled labs, naps of 2 ms | 100% | 448 | 19.3 |
| | 550 | 60, by twice the wait | | 99.98% | 517 | 21.9 |
| | 550 | 100, by the wait | | 100% | 525 | 21.0 |
| | 650 | 130, by the wait | | 67% | 693 | 22.2 |
| | 750 | 170, by the wait | | 61% | 674 | 18.6 |
| | 850 | 200, fixed | Naps of 6 ms | 50% | 631 | 18.4 |

We chose 60 ms, one and a half times the wait, and the longer patience that a crowded mesh had before. So a mesh with free cores spends some of them on a shorter wait.

## What lost

The figures for a lab come from variants that shared one mesh of 250 equal labs. Each is a median over 50 labs or more.

| Option | Result |
|---|---|
| Own ticks at every length ("Try ticks of each lab's own at every length") | Three simulations of overload failed. A first wave's frame takes other requests along, which we think makes a large lab's waves slow and its frames small. Ticks under 56 ms are shared as before |
| An empty frame after each reply of one packet, so that TCP misses a lost one sooner ("Chase a lab's lone packet, and spare a frame its second poll") | 6 to 9% more CPU at a light load. The median among 500 labs was 456 and 438 ms with it, and 435 and 427 without. It was still in all runs on 32 cores, where the mean reply has several packets |
| The program's code in huge pages | 2% of a lab, and 3 to 5% at a light load. It needs another alignment and `unsafe` |
| A lab's heap in huge pages | 4 and 10%, for 16 MB more or over |
| Never giving memory back | 4% and nothing, for 4 MB more |
| A leaf's heap in huge pages | Nothing |
| Ticks of 130 to 200 ms | None passed: see above |
| Finer bins | Not built. We estimate a fifth fewer queries at each lab, but labs would disclose more |
| One request for all of a tick's batches, with one reply and a bitmap | Not built. We estimate 13% of all CPU. Budgets, refusals, priorities and deadlines are each batch's own, so every rule would need a second form |

## Against 0.2.0

08a89b51 and 17626370 ran by turns on 32 cores of Zen 3, built with `--profile quick`. The later one also has the new guesses, a quicker kernel and cheaper hits. No checked answer was wrong.
The commands are `SEED=83117 scripts/thin-labs BINARY 2000 20000 10 RATE...` and `... 200 100000 100 RATE...`. Each cell has the share of good batches, the median wait and the cores, over 8 s.

| Labs | Batches a second | 0.2.0, on a disturbed host | 0.2.0 | Now | Now, again |
|---|---|---|---|---|---|
| 2,000 | 400 | 95.97%, 748, 20.3 | 99.84%, 723, 18.8 | 100%, **475**, 17.0 | 99.97%, **476**, 16.1 |
| | 480 | 85.6%, 841, 22.1 | 99.56%, 746, 20.8 | | |
| | 560 | | | 99.98%, 496, 21.4 | 99.98%, 490, 20.1 |
| | 640 | | | 89.6%, 632, 22.9 | 100%, 519, 22.3 |
| 200 | 420 | 99.94%, 661, 23.2 | 100%, 655, 21.8 | | |
| | 500 | 65.0%, 726, 23.0 | 99.58%, 681, 24.6 | **96.7%**, 728, 23.0 | **57.2%**, 816, 21.6 |
| | 600 | | | 42.9%, 685, 17.2 | 49.1%, 775, 21.1 |

Among 200 labs the comparison is not quite fair. The new mesh got 500 a second from its first moment, with no guesses learnt, and the old one had run at 420 before.
But the longer wait is real, and comes from no change on this page. These are 20 such labs in two regions, at 450 batches a second on 5 cores of Zen 5.

| | Good | Median | Labs' cores | Leaves' | Regionals' |
|---|---|---|---|---|---|
| Before | 99.7%, 99.5% | 484, 514 | 1.18, 1.21 | 0.49, 0.51 | 0.22, 0.23 |
| Steps 1 to 4 | 99.96%, 99.8% | 468, 470 | 1.18, 1.13 | 0.46, 0.44 | 0.19, 0.19 |
| With the new guesses and kernel too | 98.9% | 632 | 1.21 | 0.48 | 0.23 |

Busy labs now wait up to 250 ms for their first wave. We suspect that, but did not switch it off to see.

## Wrong guesses

- **"Eleven cores go to frames and idle labs."** Empty frames explain about five of Zen 5, and idle labs a quarter of one.
- **"Fewer frames will carry more batches."** With 12,000 frames a second, an admitted batch cost no less than with 17,500. Those later runs had more hits, and a second layer in each lab.
- **"Cold code waits for page tables."** Huge pages for it gained 2%, and equal addresses 9%.
- **"A lost lone packet sets the median."** See above.

## What is left

No run on 32 cores passed with over 25 of them in use, and 550 batches a second took 21 cores where 400 took 14.4 with more frames. Two virtual cores may share a real one.
So 900 a second needs about a third less CPU still. The largest parts are the search (a sixth of all), the leaves (a quarter), and the hits that weak thresholds let through.

## The records, tried by somebody who did not write them

Reading found no repeated nonce, and no lost or doubled byte. Only the writer's task seals, and it is cancelled only together with its socket.
A stream that is cut before any of a frame has been opened passes for a clean end, as it did in 0.2.0.
The crate's tests passed with a new key every three records, and rustls read 2,000 such records. Data around a change of keys was cut at every pair of bytes, and short and oversized records were refused.

Step 1 by itself, in µs of CPU at both ends for a frame and its reply of 2 KB. These are three links of each kind from `examples/link.rs`, with 25 frames a second, side by side for 30 s on two cores of Zen 5.

| Frame | Before | After |
|---|---|---|
| 2 KB | 259, 263, 289 | 250, 265, 286 |
| 40 KB | 313, 316, 320 | 295, 311, 334 |
| 200 KB | 471, 489, 501 | 394, 407, 413 |

So long frames gain 17%, and any gain of short ones is within the noise. The price is 166 lines that do what rustls's record layer did: numbers, limits, key updates and alerts.
No fuzz target reaches them, since `tls_records` ends with the handshake.
