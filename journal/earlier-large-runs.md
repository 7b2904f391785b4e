# Earlier runs on many machines

Later runs have superseded these. [The full-size run](../docs/evaluation/full-size.md) in the documents is the second, of 598d774, which lacks two later fixes of the controller, d9626c6 and fb7908f.
[The run on a real network](../docs/evaluation/real-network.md) there is of 51c395e with 0938926, f2502a0 and 046a403 applied. [full-size-run.md](full-size-run.md) and [real-network.md](real-network.md) say how they were made.

## The first run at full size

This is 4b646e7, with the earlier index and the earlier handling of overload.

![The first run: the wait, and the shares of covered labs and of good and refused batches, against the offered load](reports/full-size.png)

Every step offered 400 batches a second. A [good batch](../docs/evaluation/measuring.md#good-batches) is fresh, on time and covers every healthy lab.
The share of good batches does not read the hits, of which only a small sample was checked.

| Mean batch | Seconds | Good | Labs covered | Refused | Wait, median and 99th percentile | Cores used, of 2,048 |
|---|---|---|---|---|---|---|
| 25 | 30 | 100% | 100% | 0 | 558, 896 ms | 289 |
| 50 | 30 | 100% | 100% | 0 | 578, 915 ms | 560 |
| 100 | 30 | 99.99% | 99.999% | 0 | 629, 948 ms | 1,093 |
| 200 | 30 | **2.5%** | **70.7%** | **19.7%** | 967, 1,013 ms | 1,661 |
| **100, with nodes killed** | 120 | **99.96%** | **99.99%** | **0** | 630, 950 ms | 1,089 |

- **Halfway through the last step,** the directory's leader, a gateway, a regional aggregator and a leaf were killed. One second fell to 97.5% good.
  That step was meant to last 180 s. The machines took nine minutes to start, and we could pay for only 120.
- **Full batches do not fit 2,048 cores.** At 13 µs a query and lab, the labs alone would need 2,080. The machines were 74% to 93% busy, and
  answers named the labs that they lacked. The goal of 99% good with full batches is missed.
- **The checks.** Every answer's coverage and freshness were checked, with no violation. Afterwards 2,039 query spectra, among them 1,008 of the last step's 4.8 million,
  were held against brute force over all the labs that their answers covered, and none was wrong. They came from 32 narrow ranges of precursors.
- **Answers that took over a second** at the client are not counted as good. There were 4 of 48,000 in the last step, and 357 of 12,000 with full batches.
- **Deposits.** 8,744 of 8,747 were acknowledged, typically in 0.4 s. We did not find out why three were not.

It added these flags:

```sh
--seed 2704 --set all.first_wave=128 --steps 400:25:30,400:50:30,400:100:30,400:200:30,400:best:120:kill
```

Its hosts took 0.4% of the CPU on average, and 7% on the worst machine. The median machine was 56% busy, and a query took 13.1 µs at a lab.

### What it took

These are for the last step, at 40,000 query spectra a second.

| Role | Nodes | Cores | CPU for a query spectrum | Memory of each | Each sends |
|---|---|---|---|---|---|
| Labs | 2,000 | 1,027 | 25.7 ms | 3.2 GB on average | 18 Mbit/s, and receives 50 |
| Leaves, half of them standing by | 512 | 46 | 1.2 ms | 49 MB | |
| Regional aggregators | 128 | 13 | 0.3 ms | 56 MB | 143 Mbit/s |
| Gateways | 32 | 3 | 0.08 ms | 111 MB | |
| Directory replicas | 3 | 0.2 | | 151 MB | |

The labs held 6.3 TB of memory, or 158 bytes a spectrum. All nodes together exchanged 21 GB/s in 477,000 messages a second.
Most of that is between a leaf and its labs, which shared a machine, so it passed through TLS and the simulator but no wire.

A machine filled its labs in 161 to 225 s, and the load began 229 s after the command. At their fullest, every machine still had
3.7 GiB of memory free, and 2.2 GiB on each disk.

### Against our earlier estimate

Before this run we had extrapolated from a mesh a fortieth of the size. Here that estimate is scaled to a mean batch of 100.

| | Estimated | Measured | Why they differ |
|---|---|---|---|
| Labs' cores | 1,950 | 1,027 | The estimate came from meshes of few labs, whose thresholds are weak. The index and its use of memory have changed too |
| Aggregators' and gateways' cores | 30 | 62 | It took their cost to follow the load. With a leaf on each of 256 machines, a quarter of the load still costs 33 cores |
| Memory | 14.5 TB | 6.3 TB | The index is now less than half the size |
| Queries down to one lab | 50 Mbit/s | 50 Mbit/s | |
| All traffic between nodes | 17.5 GB/s | 21 GB/s | Probably the many small leaves, each of which sends up its own hits |

## A smaller mesh: 128 labs of 4 million

This has the same shape, one lab to a core, on 16 machines of 8 cores. Each cell is one run of 180 s at 400 batches a second.
Of 6,022 spectra checked against brute force, none was wrong.

| Mean batch | Good | Labs covered | Refused | The median machine was busy |
|---|---|---|---|---|
| 100 | 99.99%, 99.90%, 99.85% | 100%, 99.90%, 99.86% | 0, 0.10%, 0.14% | 52% to 54% |
| 200 | 19.2%, 16.8%, 17.7% | **74.0%, 70.9%, 75.6%** | 21.9%, 25.0%, 20.7% | 83% to 85% |

Our goal with full batches was 99% covered, and it is missed. The labs would need 97 of the 128 cores, the aggregators and gateways about 15, and the
virtual network about as many again. The busiest machines also reached their 1 Gbit/s.

On 16 other machines we ran versions 0.1 and 0.2 alternately, for 20 s at each rate, with a mean batch of 100. Each cell has the good share of three runs.

| Batches a second | 0.1 | 0.2 | Labs covered, in 0.2 |
|---|---|---|---|
| 350 | 99.50%, 99.86%, 99.44% | 100%, 100%, 100% | 100% |
| 450 | 99.94%, 99.99%, 99.99% | 100%, 100%, 100% | 100% |
| 550 | 99.99%, 99.92%, 99.93% | 99.95%, 99.98%, 99.96% | 100% |
| 650 | 83.8%, 76.4%, 90.7% | 31.7%, 23.0%, 69.6% | 97.5%, 95.0%, 99.3% |

**Both pass at 550 and fail at 650,** so 0.2 is no quicker here, where our goal was 1.5 times. It uses about 5% less CPU. Just beyond the limit the
two differ in kind: 0.1 refuses batches and keeps the rest good, while 0.2 answers nearly all and leaves a few labs out of many.

## The first run on a real network

At c566a19, 52.8% were good at a mean of 10, 21.0% with the cut, and 12.4% at a mean of 15, against 100%, 95.6% and 100% on `global`.
BBR now and then paced a leaf's connection to a lab below what it needed, and the leaf took that for a slow lab. Among 512 labs, some lab was nearly
always in that state. Nodes now [keep BBR in its start-up phase](../docs/design/wan.md#real-links) while the path has room.
[The journal](real-network.md) has the cause, and what else we tried.


At 625cc1d, before the fix, the second run's machines gave 49.94% good batches at a mean of 10, with waits of 681 and 1,023 ms. They were 39% busy in the median and 80% at most, and sent up to 66 Mbit/s.

## The commits of the raw reports

They are in [reports/](reports). `second-8-machines.json` is of 38066bc, `full-size.json` of 4b646e7, `second-network-real-before.json` of 625cc1d, `real-network.json` of c566a19 and `real-network-64.json` of dadc861.

## The second full-size run

At 598d774, with `--seed 2704 --stragglers-s 60`, on 256 machines of 8 cores.

![The wait, and the shares of covered labs and of good and refused batches](images/second-full-size.png)

| Batches a second | Mean batch | Seconds | [Good](../docs/evaluation/measuring.md#good-batches) | Labs covered | Refused | Good spectra a second | Wait, median and 99th percentile | Cores used |
|---|---|---|---|---|---|---|---|---|
| 400 | 100 | 30 | 53.5% | 99.70% | 0.03% | 20,985 | 890, 977 ms | 930 |
| 400 | 150 | 30 | 50.6% | 62.9% | 37.0% | 30,250 | 840, 976 ms | 906 |
| 400 | 200 | 30 | 31.2% | 47.1% | 52.8% | 24,980 | 882, 978 ms | 889 |
| 800 | 100 | 30 | 32.0% | 47.3% | 52.6% | 25,399 | 843, 974 ms | 902 |
| **400** | **100, with nodes killed** | 180 | **27.8%** | **99.76%** | 0.01% | 11,014 | 839, 975 ms | 928 |

No size passed, so the last two steps used the smallest.

| Goal | Result |
|---|---|
| 99% good in the last step, at a mean of 150 or more | **Missed:** 27.8% at a mean of 100 |
| 99% good with full batches | **Missed:** 31.2% |
| Every failing step keeps 80% of the best step's good spectra a second | **Missed:** 69%, 100%, 83%, 84% and 36% |
| No violation, with 2,000 spectra held against brute force | Met. 2,539 spectra from 32 narrow ranges of precursors were checked, and none was wrong |
| Every deposit is accounted for | Met. All 10,747 were acknowledged, typically in 1.1 s |

**Halfway through the last step,** the directory's leader, a gateway, a regional, a leaf and 20 labs were killed, and the labs were started again.
Nineteen were back after 13 to 60 s, and no batch was lost for lack of one of them from 5 s later on. The largest, of 48.7 million spectra, was still rebuilding its index when the step
ended 90 s later. A lab that is never back counts as healthy from 7 s after the kill, so no batch was good from then on. With that lab excused, 69.6% were good.
Before the kill, 50.5% were.

### Its bottleneck

A good batch needs every one of the 256 machines, and **at any moment some machine was not getting its CPU.** *Stolen* time is that in which a virtual
core is ready to run and its host runs something else.

| At 400 batches a second of 100 | |
|---|---|
| Stolen time, mean of the machines | 7.1% |
| The same, on the worst machine | 32% |
| Machines that lost over a tenth | 65 |
| The median machine was busy, stolen time included | 55% |
| CPU for a query at a lab | 11.1 µs |
| Memory of the labs | 6.9 TB |

- **The missing labs were on those machines.** In each step, the machines that lost over a tenth had 60% to 94% of the misses. The one that was missed most was another in each step.
  Answers named their labs as `overloaded` or `deadline`. In the last step, the worst machine of any 5 s lost between 25% and 49%.
- **The lab that was never back** was on a machine that lost about a quarter of its time. A rebuild gets only what searches leave, which was a sixth of that machine.
- **Above a mean of 100, gateways admitted 38,000 spectra a second,** whatever was offered, while over half of the cores were idle. They steer by the delay that a fifth
  of the labs share, and cannot tell a stolen core from a full one.
- **We do not know that the hosts alone are to blame.** While the labs were being filled, with every core busy, only 1% of the time was stolen. So the loss comes with cores
  that sleep and wake, and our code may provoke it.

Filling took 187 to 265 s, and every machine kept at least 2.4 GiB of memory free. [The journal](full-size-run.md#the-second-run) has the rehearsal, and the faults that it found.
