# Running the benchmark on 256 machines

[docs/reference/bench-scale.md](../docs/reference/bench-scale.md) says how to run it. This is why it is built that way.

## The problem

A minute on 2,048 cores is 34 core-hours, and we could afford about twenty minutes. The old way had a person in the loop three
times: to see that every machine was up, to choose a start, and to start each run. It also needed every machine's share to make
a report, and it checked the answers on the machines that had asked. Among 256 machines one is always slow, and one may be dead.

## Where the oracle runs

At 40 billion spectra a query has 4.3 million candidates. The oracle generates each before it scores it, which takes about
10 µs, so 1,000 queries cost over 12 core-hours. Looking at all the precursors costs two more.

| Option | Machine time | What is wrong with it |
|---|---|---|
| The machines with gateways check their own answers, as before | Minutes, on 16 of 256 machines | The other 240 are paid for and idle |
| Each machine checks its own labs against the answers | About half a minute of all | The answers must reach every machine. A dead machine's labs go unchecked |
| Each machine writes its labs' best hits for agreed queries | The same | It cannot know which labs an answer covered, so it must keep ten hits for each lab: 600 MB |
| **The machines keep only the sampled answers, and the check runs afterwards** | None | It must be cheap enough for one machine |

The figures in this table are estimates; only the last option was built. We had planned on the second, until we saw that the oracle
needs nothing from a lab's machine: every spectrum is a function of the seed.

To make it cheap, the sample is drawn from 32 narrow ranges of precursors, so that some 50 queries share each generated candidate.
Ranges of equal *width* around random queries would have been simpler, but a uniform sample of their queries favours the dense ones
twice over. So each range holds an equal share of the queries. What is lost is spread: the check sees half a percent of the spectra,
where 1,000 independent queries would see a tenth.

Over 1.24 billion spectra, 3,016 queries took 38 s on 32 cores that were also compiling, and 1,016 core-seconds. We then let the
scorer pass over peaks that have no partner. After that, half the time for 504 queries went into generating the precursors.

## Agreeing on the start, and on the size to hold

A fixed start must allow for the slowest machine. In the first rehearsal, eight machines filled in 232 to 315 s, and the slowest
of 256 will be worse. So the start follows the labs, and the fixed time is only a limit.

- **A coordinator** is the one machine that must not die.
- **The directory** is replicated, and we thought of using it. It has no place for a number, except in a made-up researcher's name.
- **Each machine with a gateway publishes what it saw.** Readers keep the earliest time and every count, so they agree in
  whatever order they read. This is what we built.

**A trap:** a lab that is still filling has recorded no deposit, so no query concerns it, and an answer may rightly list it as covered
at 0. The benchmark therefore counts a lab as missing until it is covered with every deposit that it starts with.

## Dealing out the labs

Labs used to go to the regions by turns. With sizes that differ tenfold, the regions' totals then differ by about 4%, and memory
has little to spare. Now the largest lab goes to the emptiest machine, and exchanges close the gaps that this leaves. At full size no
machine has over 159.5 million spectra, against a mean of 156.25, though those with gateways have under 148.

A gateway gives a batch to the regional that owes it least, and on a tie to the first. With 32 gateways each has only a few batches
under way, so we expected all to use the same few of a region's 16 regionals. We did not try that. Each gateway now dials three, and
gateways take them in turns.

## What the first rehearsal showed

Eight machines of 8 cores, 62 labs, 1.24 billion spectra, 400 batches a second; one run, with the first version of the compact kernel.

| Mean batch | Good | Covered | Refused | Cores of the labs |
|---|---|---|---|---|
| 25 | 100% | 100% | 0 | 29.4 |
| 50 | 61.4% | 74.8% | 24.7% | 43.6 |
| 100 | 11.6% | 40.8% | 57.0% | 45.8 |
| 200 | 2.9% | 17.4% | 80.9% | 45.6 |
| 25 for 60 s, with the kills | 99.9% | 99.9% | 0.1% | 30.5 |

No answer was wrong. At least 4.5 GB of memory and 2.3 GB of each disk stayed free. All the tiers together took under 4 cores. But a lab took
48 µs a query, where the plan allowed 20, chiefly because these processors ignored the kernel's prefetch hint ([compact-index.md](compact-index.md)).

With that mended, one machine with eight labs of 19.5 million on average gave the following, in runs of 8 to 12 s. A score floor stands in
for the first wave's threshold, which is typically 0.26 after 32 labs, 0.30 after 128, and 0.36 after all.

| Floor | None | 0.26 | 0.30 | 0.36 |
|---|---|---|---|---|
| µs for a query at a lab | 31 | 20 to 23 | 20 | 18 |

Nine tenths of that is in the kernel. Only 76% of the labs' memory was in huge pages, since the logs had filled the page cache. With 91%,
a query took about 5% less.

## The tiers at full width

At b6e3f60, on 128 machines of 2 cores: 2,000 labs of 50,000 spectra, 256 leaves in use, 128 regionals and 32 gateways, and a first wave
of 128. The labs began with 40,000 deposits in all, as they do at full size. One run, at 400 batches a second.

| Mean batch | Good | Covered | Refused | Busy: machines with gateways, and the others | A regional sends |
|---|---|---|---|---|---|
| 25, for 15 s | 99.95% | 99.95% | 0.02% | 70%, 54% | 36 Mbit/s |
| 50, for 15 s | 14.6% | 74.9% | 16.3% | 85%, 68% | 71 Mbit/s |
| 100, for 15 s | 5.6% | 36.3% | 53.4% | 85%, 73% | 104 Mbit/s |
| 25, for 40 s, with the kills | 95.8% | 99.84% | 0.12% | 71%, 54% | 36 Mbit/s |

- **All labs were connected, recorded and covered 28 s after the command began.** The directory was the queue: 1,718 of the labs' reads of it
  timed out and were tried again. These labs have far fewer bins than full ones, so this does not show how long those take to publish.
- **The width has a fixed price.** At a mean of 25 the tiers took 40 cores, and at twice the load 49. They send 365,000 messages a second at
  either load. The machines were 56% busy, or 143 cores, of which the nodes used 76; most of the rest is the virtual network.
  On machines of 2 cores that left too little for the labs, and those with gateways were missed first.
- **A regional's 71 Mbit/s at a mean of 50** would be 280 with full batches, against 1 Gbit/s.
- Of 2,158 spectra checked, none was wrong. The check took 113 core-seconds.

## Full density on one machine

At 0b6e1c9, on 32 cores: 2,000 labs of 20 million with `--mass-slice 0.0025`, at 40 batches a second of mean 10, for 30 s. The goal was 99%
good, and 25 ms of CPU for a query spectrum. Both were missed. The two sizes of first wave were run alternately.

| First wave | Good | Covered | Refused | Labs' CPU for a spectrum offered |
|---|---|---|---|---|
| 32 | 5.3%, 2.7%, 0.5% | 78.8%, 67.9%, 67.1% | 11.0%, 16.8%, 19.6% | 54, 52, 50 ms |
| 128 | 8.6%, 1.3%, 3.6% | 81.1%, 75.1%, 80.6% | 10.1%, 15.3%, 8.7% | 52, 52, 53 ms |

Leaves took 6.5 ms, regionals 1.9, gateways 1.6 and the directory 0.5. The machine was 82% to 86% busy, and most labs that were missed had
shed the batch. A query at 20 µs a lab already costs 40 ms, so 25 was out of reach with this kernel. The rest is what 2,000 processes
cost at a hundredth of the target's rate: each is woken for a few dozen queries at a time, and takes its whole deposits. We did not
measure those apart. Of 130 spectra checked, none was wrong.

One more run, at 860c5fc with the final kernel and a first wave of 128, missed in the same way: at most 15% good, 8.5% refused, and 53 ms at the labs.

## The mass slice

`--mass-slice` must not change a query's candidates. Two things did.

- **The ends of a range.** A slice of 0.0025 is only some twenty windows wide in all, so most queries would lose candidates at an end.
  Queries keep a window away from the ends.
- **Chance.** Windows differ widely in their candidates, and a slice has few. So 256 sets of ranges are drawn, and the one nearest to the
  usual mean is kept. We first cut a slice of 0.01 into 25 ranges, and six seeds gave 4% to 13% too few candidates; a slice of 0.0025, in six
  ranges, was within 1.6% for five of them and 7% short for one. No slice now has more than six ranges.

Drawing spectra until one falls in the slice would take 400 draws for each. So the peptides that can fall in it are listed once for each proteome.

## Slowing a lab for real

Control groups need privileges, and their least quota is a millisecond. `--slow-cpu` instead reads each lab's CPU clock every 4 ms, and stops
the lab by a signal when it has used its share. The simulated link's limit sits behind the frames in flight, and not before them, so that a
backlog drains at once when the limit is lifted.

In `chaos`, slow faults are drawn from a stream of their own and put between the others, so each seed keeps its earlier faults in their order.
Sixteen seeds of 90 s broke no promise, and 90.3% to 99.5% of their batches were good, against a floor of 90%. We did not
find out how much of that is owed to the slow faults. An aggregator is hedged when it falls silent, so one that is slow but still talks may be the cause.
A gateway's CPU is never slowed there: a stop between
its last look at the clock and its write makes an answer late ([overload.md](overload.md#the-gap-before-the-write)).

## A rebuild beside seven busy labs

A killed lab rebuilds its index on all its machine's cores. We put eight labs of 6 to 50 million spectra, 156 million in all, on 8 cores, with the other nodes elsewhere,
and kept them about 70% busy with full batches and a floor of 0.33. Halfway through 76 s we killed the lab of 17 million. Each row is one run.

| The rebuild's threads | Good | Wait, 99th percentile | The lab is back after |
|---|---|---|---|
| Compete with searches (51c395e) | 93.6% | 799 ms | 25 s |
| **Have a niceness of 19** | 99.99% | 652 ms | 31 s |

A limit on the rebuild's threads would waste an idle machine, and a lab cannot see its neighbours' queues, so we left the choice to the kernel. Merges and scrubs have one thread, and
must keep up with deposits, so they have a niceness of 10. At this pace a lab of 50 million should need 70 to 90 s, which is nearly all that a hold of 180 s leaves it.

Those labs held 24.8 GiB when filled, and 27.4 GiB at the peak of filling all at once. A build needs 0.4 GiB more than its index for 6 million spectra, 0.7 for 17 million and 1.8 for 50 million,
since the sorted runs are larger than a large index. Deposits, their merges and the searches added 0.6 GiB in all. The machines of the first run had 31.1 GiB, and we had feared
that the larger index would leave only 1.2. That took the peak of filling for the size of the index.

## The first run

At 4b646e7, once. [The evaluation](../docs/evaluation/full-size.md) has its figures. The runs on 16 machines there were at b6e3f60, and the
kernel became a little quicker between the two.

**Two wrong guesses, which went opposite ways.**

- **We expected a mean of 100 to fail.** One machine had shown 20 µs a query and lab, which leaves nothing for a slower machine. The run took 13.0 µs,
  the same at every load that passed. The kernel had gained about a fifth since that trial, and more of the index lay in huge pages. We cannot say how
  much of the rest is owed to quieter hosts, so a second run may well be worse.
- **We allowed four to five minutes for the machines to start, and they took nine,** all of it paid for. A start of 128 machines had taken five, which
  should have warned us. With twelve minutes left we cut the hold from 180 s to 120 before anything ran. Filling then took a minute less than in the
  rehearsal, and in the end the full hold would just have fitted.

Starting the load when the labs are ready, and not at a fixed time, saved 44 s. Checking the hits afterwards saved at least half a minute. Without
those two there would have been little hold to speak of.

The check of 2,039 spectra took 5.5 core-hours on another machine, twice our estimate.

**With full batches** the gateways refused a fifth while the machines were 88% busy. Shedding keeps coverage at 71%, but almost no batch has every
lab, because among 2,000 some lab is always behind. The only cure is a cheaper query: 80,000 a second on these cores need about 9 µs.

## The second run

At 598d774, once. It missed, with [these figures](earlier-large-runs.md#the-second-full-size-run). Four faults were mended before it.

- **Deposits were given up too soon.** A receipt had come to take about 1 s, which was all that a step waited after its last answer. A step now waits until 5 s after its end, so the pause
  between steps is 7 s and not 3. Every deposit of the run was acknowledged. The same limit may explain the first run's three, but its report does not say.
- **The benchmark panicked** on any machine that could not reach every researcher's gateway, ever since f2502a0. An existing test showed it.
- **Memory, and rebuilds,** which the rehearsal found.

### The rehearsal

At 38066bc, on 8 machines with 62 labs, for ten minutes. Filling took 229 to 297 s, so the first two steps began too early to count.

| Offered | Good | Refused | Good spectra a second | The machines were busy |
|---|---|---|---|---|
| 400 of 200 | 31.2% | 68.9% | 24,920 | 48% to 64% |
| 800 of 100 | 32.1% | 67.9% | 25,745 | 48% to 71% |
| 400 of 100 for 160 s, with five labs killed | 54.3% | 45.7% | 21,727 | 53% to 76% |

Of 1,845 spectra checked, none was wrong. A query took 18 µs, probably because a first wave of 8 labs gives weak thresholds. So this shape is loaded far more than the full size, and no step of it passed. It could not show how the
controller behaves just under the limit.

**One machine had 74 MiB of memory left while it filled,** so some of 256 would have died. All of its large labs finished together, and each held its sorted runs beside its index.
Labs now fill three at a time, the largest first. On one machine the peak is then 0.4 GiB above the final size, where the rehearsal's was over 4.

**A wrong guess.** Gateways refused with the machines 60% busy, and we blamed the largest labs, which keep to one thread until a job is 30 ms old. We put eight labs of 6 to 45 million
and their leaf on 8 cores, with a floor of 0.33, and offered 220,000 spectra a second. Doubling the threads after 30, 15 and 8 ms gave 102,000, 91,000 and 92,000 good ones, in one step each. We changed nothing.

**A niceness of 19 is not enough.** For as long as the killed labs rebuilt, the gateways admitted 39% and not 60%, although a search took no more CPU. The earlier trial above had a load that passed
either way, and so missed this. We ran eight threads that only compute beside the same eight labs, for one step of 10 or 14 s each:

| The eight threads | Good, of 84,000 spectra a second | Good spectra a second, of 180,000 |
|---|---|---|
| None | 100% | 98,900 |
| At a niceness of 19 | 98.0% | 58,700 |
| **Under `SCHED_IDLE`** | 100% | 92,900 |

Linux takes a core that runs only `SCHED_IDLE` threads for idle when it places a waking thread. Rebuilds now use that policy. In the run, 18 of the 20 machines with a rebuild were missed in
at most 52 of 72,000 batches. The price is that a rebuild gets only what is left: the one on a machine that its host was starving did not end in 90 s.

### What we did not foresee

We expected 10.5 µs a query and machines 70% busy at a mean of 150. The query took 10.9, but the mean was beside the point. The first run's hosts had taken 0.4% of the CPU, and these took 7%,
in spells of up to a half that moved from machine to machine. The rehearsal's machines lost at most 2.3% in its last step, so it gave no warning.

In the last step, the stolen share fell steadily from 8% to 4%. With the lab that was never back excused, the good share rose with that, from 51% in the first half to 89% in the second.
That points to the hosts. But only 1% was stolen while the labs filled, so waking a core is what costs, and we have not compared the old and the new code on the same machines at this width.
That is the measurement to make next, on a few dozen machines. On 8 machines with 64 large labs, the worst machine of a step lost 3 to 7% under 76c8faa, and 3 to 6% under fb7908f
in the long steps just before. So there the code made no difference that we could see.

Two things in the design made it worse than it had to be:

- **A lab has one node,** so nothing can stand in for a machine that is starved. Replicas on other machines would, at twice the memory.
- **Once gateways refuse, they aim at a lower delay,** and a fifth of the labs were near it, probably for want of their hosts' CPU. So they admitted 38,000 spectra a second, which is less than the
  40,000 that they let through uncut.

We used the default first wave of 32. With sheets, a search without a threshold costs over twice as much as one with, so by our estimate a wave of 128 would cost what it gains.
