# A starved machine, and the full size in virtual time

## The problem

A good batch needs all 256 machines, and at any moment some host takes half of one's CPU. We wanted 99% good with the machines half busy while one of them is stopped for 45% of the time.
A run at full size costs 700 core-hours, so we also needed to know beforehand whether it can pass.

## The model

`crates/search/examples/full_size` runs the real gateways, aggregators and labs' protocol in virtual time. [The evaluation](../docs/evaluation/full-size.md#predicting-a-run) has its command, and what it leaves out.

The tests of overload have such a simulation too, but its relays always get a core first. In this one each core is shared as Linux would, which showed the first fault below.

| Real run | Measured | Simulated |
|---|---|---|
| The second at full size, mean 100: good, and median wait | 53.5%, 890 ms | 23.8%, 939 ms |
| The same, mean 200: good and refused | 31%, 53% | 11%, 48% |
| Eight machines of calm hosts, mean 100: good, and median wait | 99.9%, 619 ms | 100%, 545 ms |
| The same, mean 150 | 87%, 717 ms | 100%, 606 ms |
| Eight machines of crowded hosts, mean 100: good, refused, busy and stolen | 24, 68, 29 and 23% | 49, 41, 28 and 19% |

Each is one seed of 15 or 20 s, and we tuned nothing to them. The rows of calm hosts drew eight of the second run's, at half their stolen time, and may have had no machine as bad as the real one. The last row already has the new rule for threads. So the model errs by 30 points either way past the limit, and its waits on calm hosts are 70 to 110 ms short.

**Delays at wake-ups do not explain the crowded hosts.** With `--at-wake-ups 2.5`, a core of the worst machine waits the measured 1.5 ms each time, and all batches are good. So they are with four times as much.
Only taking a share of running cores gives the real collapse. The model has no locks, sockets or timers of the simulated network, so a chain of sleeps there would not show.

## Where the batches went

Eight machines at 48% busy, one at a time stopped for 45%, and gateways that refuse nothing, as among 256. Each pair is two seeds of 20 s.

| Simulated | Good, % |
|---|---|
| As it was | 53, 61 |
| Labs at a niceness of 5 | 76, 58; in a second build 79, 64 |
| ... and a thread for each 20 ms of queued work | 90, 86 |
| ... for each 30 ms | 95, 87 |
| **... for each 45 ms** | **97, 87** |
| ... for each 70 ms | 88, 86 |

- **The leaf starved behind its own labs.** Eight late labs have up to 64 threads on 8 cores. The leaf has one, and needs more than an equal share.
- **The largest lab carried the whole backlog,** since every late lab has a thread for each core. With threads by queued work, shares follow the labs' sizes and nobody needs to know the neighbours. We took 40 ms, and apply it only while parts take 1.25 times their CPU time, so that a lab with free cores is as quick as before.

## On real processes

`scripts/starve_one_machine.py` put eight labs of 6 to 45 million, in a slice of 0.01, and their leaves on four cores of a virtual Xeon. It stopped them for 45% of every other 5 s. Variants took turns for 20 s each, while the computer's other cores were very busy. No checked answer was wrong.

| Batches of 200 a second | Busy | As it was | Niceness 5 | Threads by work | Both |
|---|---|---|---|---|---|
| 100, three turns | 49 to 53% | 88.6, 90.5, 87.3% | 91.0, 82.9, 90.0% | 94.7, 88.3, 94.8% | **97.8, 91.0, 97.8%** |
| 125 | 58 to 64% | 70.0% | 73.6% | 69.0% | 80.1% |
| 135 | 65 to 66% | 64.7% | 70.1% | 64.4% | |

**The goal of 99% at half busy is missed.** Both changes together won each turn, by 9, 0.5 and 10 points. Threads by work alone won two turns of three, and the niceness alone is within the noise. The machine was starved for only half of the time, so the loss in a spell is twice as large. The last two rows are single runs past the limit.
All variants were one build, with the rule switched by the environment. On real machines, [a niceness of 10 was lost in the hosts' noise](where-the-time-goes.md#eight-machines-old-and-new-by-turns).

## What did not help

These are simulated as above, on top of both changes. "Try rules for a starved machine in the simulation" has the switches.

| Option | Good, % | |
|---|---|---|
| A leaf sheds a batch for all its labs if their latest wait exceeds its time | 95, 80; with a margin of 1.3, 94 and 89 | Within the noise |
| Ticks that stretch half as much while labs are late | 96, 87 | The median wait falls by 35 ms, for a point more of CPU |
| No cuts at the leaf, without any stretch | 92, 81, against 91 and 83 | The cuts do not begin too early |
| Gateways that refuse nothing, on the crowded hosts | 40, 30, against 50 and 49 | So admission stays |

We did not try higher thresholds for a late lab, or ordering its jobs by deadline.

**The rest is arithmetic.** A machine that is stopped for 45% has 55% left. Its cores are a tenth slower when all work, by the model, and 300 ms of slack in a spell of 5 s are worth 6%. So no order of work bears much over 50% busy.

## What we expect at full size

A query took 11.1 µs in the second run, and 0.83 of that by turns since, so we expect 9.2. These are predictions for the second run's hosts, with both changes, on one seed. The machines' differences in speed are cut to 0.7, and the tiers cost about what they did then.

| Simulated good share, % | Mean 100 | 150 | 200 |
|---|---|---|---|
| 64 machines at 9.3 µs, for 12 s | 100 | 74 | 58 |
| The same with a deadline of 2 s | 100 | 69 | 56 |
| 256 machines at 7 µs, for 20 s | 100 | 86 | |

Fewer machines and shorter runs meet fewer bad spells, so the first two rows are too high for the full size. **We expect 99% at 150 to be missed, and by far,** since even 7 µs misses it. A deadline of 2 s does not help, because the fullest machines lack CPU and not time.
A mean of 100 is near the limit, and on the crowded hosts even eight machines miss it. So we did not borrow the 256 machines.
