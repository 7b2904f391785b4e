# Many machines, and the slowest of them

All runs are on virtual machines of 8 cores, at 400 batches a second on `global`, with stalls and
deposits, once each. No answer was wrong in any run of the second and third tables.
[journal/scale.md](scale.md) has the commands.

## The problem

A good batch covers every healthy lab, so it is as late as the slowest of all machines. The first runs,
between 84e5901 and 5510755, had one node a lab and batches of mean 100. Only these figures were kept:

| Machines | Labs | Good |
|---|---|---|
| 8 | 250 of 500,000 spectra | 99.98% |
| 64 | 2,000 of 100,000 | 44% to 76% |
| The best 43, with labs dealt by their speed, 20 s | the same | 99.4%, on 118 cores |
| The same, 180 s | the same | 52% |

The work was a quarter of the cores. But a few machines lost much of their time to their hosts, and in
the last run one of the chosen slowed down. Admission then throttled everybody. Picking machines is no
cure, since a good one does not stay good.

## Going around a slow machine

The product's answer is a second node for each lab. It did not work as it stood. The launcher put a
lab's nodes on two machines, but both dialled the leaves of the first. Since 1390c29 each dials those of
its own, so a regional has two ways to each lab that share no machine.

To try it, we took 80% of every core from one of 16 machines, in bursts at real-time priority, for 20 s of
a run of 40 s. There were 500 labs of 100,000 spectra. Undisturbed, 99.98% were good.

| A regional asks the leaf that | Good | While the machine was slow |
|---|---|---|
| owes the least (A) | 89.83% | 81%, with no recovery |
| **owes the least, weighted by its slowness to the fourth power** (B) | 97.42% | Seven bad seconds, then mostly 100%. The other machine of the pair lost 11% to its host too |
| The same, on other machines (D) | 99.04% | Three bad seconds, then 99% or more |

**A wrong guess:** that asking whoever owes the least avoids a slow child. It evens out the queues, so a
child five times slower gets a sixth of the asks, just enough to stay slow. Now slowness counts beyond
150 ms. A child that owes nothing is still asked, so no timer is needed to take it back.

## 2,000 labs

| # | Code | Machines | Spectra | Mean batch | Set-up | Seconds | Good |
|---|---|---|---|---|---|---|---|
| 1 | B | 48 | 202 million | 100 | Pairs | 30 | 99.99% |
| 2 | B | 48 | 203 million | 100 | Pairs | 180, kill | 99.88% |
| 3 | B | 48 | 209 million | 200 | Pairs | 180, kill | **60.55%** |
| 4 | B | 48 | 200 million | 100 | One node a lab | 180, kill | 99.59% |
| 5 | C | 48 | 200 million | 200 | Ring | 180, kill | **82.63%** |
| 6 | C | 64 | 200 million | 200 | Ring | 180, kill | **91.90%** |
| 7 | C | 64 | 1 billion | 100 | Ring, 4 regionals | 30 | 99.83% |
| 8 | D | 64 | 1 billion | 100 | Ring, 4 regionals | 180, kill | 99.92% |
| 9 | D | 64 | 1 billion | 200 | Ring, 4 regionals | 30 | **47.20%** |
| 10 | D | 64 | 200 million | 200 | Ring, 4 regionals | 180, kill | 99.84% |

A is 7f23a81 with the change of 1390c29, and B has that of d55713c too. C is bdf7834, and D is that with
the change of 4416177. The run at real density was on B. Two attempts before run 1 gave no report,
because a port was taken and a machine did not start.

**Pairs or a ring.** At first two machines held the same labs. A batch then needs only half of the
machines, and regionals took 2.2 cores against 3.3 with one node a lab. But a slow machine's work all
falls on its twin. In run 3 one such pair was 70% busy and most others 45%, and it spoilt the run. In a ring, each
machine shares half its labs with either neighbour, and work passes along. One disturbed machine was
replaced after run 3, so run 5's gain is not the ring's alone.

**48 machines are too few for full batches.** Run 5 had 94% before its kill. We did not try them again.

**The kill found two faults.** Run 6 had 99.75% before the kill and 87% after it, and what was missed
was nearly all in the victims' region.

- The machine of the dead leaf fell idle. Its labs had their second leaf, but at a higher cost than their
  other nodes, which therefore got all the work. Now a node's best linked leaf always has cost 0 (4416177).
- The region's other regional took twice the traffic, on a machine that peaked at 85% busy. With four
  regionals, the others take a third more.

Run 10 is run 6 with both cures. We did not measure them apart.

**Run 4 is luck as much as work.** None of our changes helps a lab of one node. That day no machine lost
1% of its time over the run. Even so, 13 seconds were under 99%, against 5 with two nodes.

## What is left

- A second node doubles a lab's disk, memory and indexing, and cost 6% more CPU in all (runs 2 and 4).
- A machine that turns slow all at once spoils about three seconds. A crowd of late labs is not hedged
  ([admission.md](admission.md)), so only later asks go around it.
- Nothing goes around a slow gateway.
- The 99th percentile is about 970 ms in every run of 2,000 labs, which is the gateway's cut-off. We think
  these batches wait for the verdict on a newly stalled lab. They are good, with little to spare.
- Run 9 is out of CPU, nine tenths of it in the labs.
