# What a batch costs the tiers, and why gateways refuse beside idle cores

## The problem

Among 2,000 labs of 20,000 spectra, 0.2.0 passes 400 batches a second of mean 10 on 32 cores, and fails at 600 with a quarter of the cores idle.
A fit gave 5.2 µs for each pair of a batch and a lab, and 161 µs for each frame. We wanted twice the rate.

**We missed that.** The changes below take a quarter to a third off the tiers' own code, and 70% off what gateways send. That is only 3 to 6% of those
processes, and we could not measure any gain for the whole mesh. The rest of this page says where the time goes instead.

## Where the time goes

From `perf` with call graphs: 384 labs on 8 cores of Zen 5, 800 batches a second, ticks of 100 ms, and a score floor of 0.13 in place of a first wave.

| | For a batch and a lab | Shares |
|---|---|---|
| Lab | 7.7 µs | Search 36%, decoding 10%, the log 8% (the floor made that dearer), policy and budget 6%, replies 4%. Linux has 12% and the allocator 8% |
| Leaf | 3.9 µs | Replies 24%, splitting 13%, decoding 7%, encoding 7%. Linux has 16%, copies 8% and AES 5% |
| Regional | 2.5 µs | Under a third is its state machine and encoding. The rest goes with each of its frames |

No function has over 8%. The hot instructions that we looked at were all the first read of something: a slot, a path, an account.

**The floor,** estimated: a pair is 1.3 KB of queries. AES both ways, four copies and TCP take about 1 ns a byte, or 1.3 µs. Eight waits for memory that overlap take 0.2 µs,
and the search 2.8. That is 4.3 µs, where lab and leaf take 11.6.

## The changes

`cargo run --profile quick --example tier_costs` runs the real state machines and encodings of all tiers on one thread, with stand-ins for labs. It has no sockets, TLS, JSON or deposits.
The core's speed drifted by a fifth between runs. So the table has both runs of each sitting, in ns for a batch and a lab, at 1,000 labs and 600 batches of 10.

| | Gateways | Regionals | Leaves | Stand-ins |
|---|---|---|---|---|
| Before | 602, 500 | 310, 262 | 1,823, 1,500 | 1,425, 1,258 |
| 1. Shorter frames | 557, 517 | 249, 229 | 1,511, 1,450 | 1,296, 1,216 |
| 2. Smaller slots, in order | 493, 444 | 233, 198 | 1,396, 1,205 | 1,350, 1,144 |
| The same in a later sitting | 346, 320 | 182, 145 | 1,024, 921 | 1,010, 938 |
| 3. Memory fetched in tight loops | 347, 271 | 174, 137 | 1,137, 878 | 1,166, 984 |

1. **Shorter frames.** A link keeps a list of pins, and a request names each unchanged one by a bit: 251 bytes for 2,000 labs, in place of 35,745.
   A frame spells its options once, and a lab's usual reply has a short form.
2. **A slot** has 72 bytes, and no longer two lists. Outcomes go up in order, so a parent needs no search for each. A leaf looks at each changed child once a tick, and not once a request.
3. **Tight loops** fetch a frame's fan-outs and a request's paths. In the profile `best` fell from 4.4% to 0.7% and `places_in` from 5.3% to 3.6%, and the loops took about 2.6%.
   Against the stand-ins, which steps 2 and 3 do not touch, the tiers gained 4 to 19%.
4. **An answer copies no roster.** One lab beyond its pin made the gateway copy all 2,000 members under its lock.
5. **A nearly idle lab keeps no turns.** A thin lab's frames pass 1 ms just when the mesh is full, and each request then cost an entry in one more hash map.
6. **A lab allocates nothing** for a request's query entries, if they are under 16.

Steps 4 to 6 were not timed alone. All six together, on processes: 2,000 labs on 32 cores of an AMD EPYC (family 25), 380 batches a second for 10 s, one thread for each gateway,
no link-time optimisation. It is one pair of runs. The host disturbed two more pairs, which failed: 86 and 80% good before, and 98 and 82% after, at about equal CPU.

| Cores | Gateways | Regionals | Leaves | Labs | All nodes |
|---|---|---|---|---|---|
| Before | 1.82 | 1.16 | 4.49 | 11.65 | 19.8 |
| After | 1.72 | 1.09 | 4.35 | 11.90 | 19.8 |

The labs of the second run had 506 more deposits, which may explain their 2%.

### How a link shares its pins

| Option | Why it lost or won |
|---|---|
| Name the gateway's revision | Each leaf would need every gateway's view, which changes 33 times a second, and repairs have pins that are in no view. Not built |
| Differences from the previous request | A striped link's frames overtake each other, and one lost packet would hold up all again. Not built |
| **A list that is used only once the child has it** | It goes out with a ping, so the pong confirms it and no new message is needed. Chosen, for all links alike |

A pin is named only if all of it is equal, so a list cannot change an answer. A child keeps 17 lists, which is 32 s at least. An older frame ends the link.

### Larger meshes

In µs and KB for each batch, before and after, from two processes side by side.

| | Gateways | Regionals | Leaves | Stand-ins | Gateways send |
|---|---|---|---|---|---|
| 2,000 labs, 500 batches of 10 | 1,070; 714 | 712; 431 | 3,240; 2,480 | 2,644; 2,418 | 50; 14.5 |
| The same again | 964; 674 | 627; 418 | 3,109; 2,361 | 2,589; 2,406 | |
| 10,000 labs, 150 batches of 10 | 4,953; 3,816 | 3,014; 1,850 | 17,255; 13,192 | 13,965; 12,801 | 194; 15.5 |
| 2,000 labs, 4,000 single spectra | 798; 653 | 395; 294 | 2,219; 1,715 | 1,271; 1,077 | 29; 4.9 |

So a batch still costs something for every lab. 4,000 single spectra a second need 10.6 cores for the tiers' own code, before any socket.

## Why gateways refuse beside idle cores

2,000 labs on 32 cores were offered 900 batches a second for 12 s, once for each row. We sampled the runnable threads 500 times, and read each node's wait for a core from `schedstat`.
The rows with a grace also have the read beside the search, and steps 1 and 2.

| Labs | Grace | Admitted a second | Good | Machine busy | Labs waiting for a core | Leaves waiting |
|---|---|---|---|---|---|---|
| As `up` starts them | No | 450 | 445 | 75% | 90 | 3.2 |
| | Yes | 448 | 368 | 77% | 111 | 4.1 |
| Each held to one core, in turn | No | 443 | 442 | 74% | 70 | 2.5 |
| | Yes | 477 | 387 | 83% | 136 | 4.6 |
| `SCHED_IDLE` | No | 430 | 341 | 80% | 208 | 0.7 |
| | Yes | 451 | 108 | 80% | 648 | 1.3 |

**The queues are real.** In the first row there were runnable threads for 31 cores, and 24 ran. A tick wakes 125 labs for under a millisecond each, and Linux leaves them queued on
some cores while others idle. On 8 cores a trace showed a leaf taking turns with its own labs on one core. No process is full: the busiest gateway has 0.41 cores, the busiest leaf 0.35, and
the load is 4 ms late at the 99th percentile. So the quarter is lost to putting 2,000 processes on one kernel, and the controller is right to refuse.

The **grace** was our wrong guess: that a tick of 100 ms is a burst whose own work passes for a queue, so that its first 60 ms should not count. It admitted little or no more, and batches missed
their deadline. By itself, on 500 labs and 8 cores, it gave 35% good for 57%. It is in "Take a long tick's own work for no queue". `SCHED_BATCH` did nothing there either.

## Against 0.2.0

By turns on 32 cores of an AMD EPYC (family 25), without link-time optimisation: `bench mesh --seconds 10 --warm-up 3 --check 10 --seed 9313`, once for each figure. No checked answer was wrong.
"Now" also has the read beside the search, the new scan and the new sheets, but no guessed thresholds.

| Labs | Batches a second | 0.2.0: good, cores | Now |
|---|---|---|---|
| 2,000 of 20,000, mean 10 | 450 | 99.9%, 21.4 | **97.2%, 22.2** |
| | 560 | 75.5%, 22.2 | 78.3%, 21.8 |
| 200 of 100,000, mean 100 | 420 | 99.9%, 22.7 | 99.8%, 23.2 |
| | 520 | 75.1%, 23.2 | 82.9%, 24.2 |

The peak has not risen, and among 2,000 labs it may have fallen a little. Gateways take 13 to 20% more than in 0.2.0, probably since a batch is now routed twice and its replies are verified.
For each admitted batch, overload cost 1% more CPU or less, and 4 to 8% in 0.2.0.

## What is left, largest first

1. **Frames to labs.** On these machines about 305, 360 and 450 admitted batches a second took 19.0, 20.6 and 22.7 cores. The runs differ in more than their rate, but they suggest 11 cores that no batch explains,
   and 25 ms for each batch. Some 8 of the 11 would be the 23,000 frames, at 350 µs each. We had profiled a mesh a fifth the size, at twice the rate, and so took the pairs for the largest cost.
   A lab spends 1% of its time in each of several tiny wrappers of the C library, which points to cold code. Ordering the binary by a profile, or mapping it in huge pages, is untried.
2. **Frames above the leaves** are as many. A regional could gather 10 ms of requests, since the leaf waits for its tick anyway. We estimate 0.4 cores at 900 a second, for 5 ms of waiting. Not built.
3. **One thread for each gateway** took 1.8 cores in all, against 2.1 to 2.35 with four on a disturbed host. The default is unchanged, since a real gateway parses large requests.
4. **The coverage's JSON** from cached text would save about 70 µs of a batch's 25 ms, by estimate. Not built.
5. **One frame for all of a leaf's labs** would send each a third more bytes, and queries that do not concern it. Each link encrypts for itself in any case. Not built.
