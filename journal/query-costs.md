# What a query costs outside the kernel

## The problem

Among 32 labs of 6 million spectra, 0.2.0 passes 304 to 325 batches a second on 28 cores, and we wanted twice that. A query cost about 20 µs for each lab there,
and about 5 in `bench lab`. The mesh also failed with a quarter of its cores idle.

**We missed that.** With all of that day's work, the mesh passed 10 s at 494, where 0.2.0 passed at 310. But the runs of 30 s passed only at 363 and 311, against 287.
[The last section](#against-020) has them.

## The account

All figures are µs for one query and one lab, at ce1d702e. The first column is from `perf` on five cores of Zen 5, with `--mass-slice 0.03` at 70 batches a second.
The second is the whole shape on 28 cores of Zen 3, at 300. Each is one run.

| | Zen 5 | Zen 3 | Of which, on Zen 5 |
|---|---|---|---|
| Labs | 11.5 | 17.1 | The kernel 10.0. Writing and copying hits 0.5, sorting and finding queries 0.15, Linux 0.6 |
| Gateways | 2.7 | 2.8 | Reading JSON 0.36, preparing 0.08, guessing 0.2, merging hits 0.2, Linux 0.6 |
| Leaves | 2.1 | 1.9 | Checking hits 0.35, merging 0.28, decoding 0.09, Linux 0.44 |
| Regionals | 2.2 | 1.5 | Nearly all goes with frames: a gateway receives 49 for each batch here, and 25 at 300 a second |
| Directory | 0.55 | 0.3 | |
| **All** | 19 | 23.6 | The load has cores of its own, and used 0.6 to 0.8 of its four |

**We had guessed that the missing 15 µs lay around the kernel. Over half of the whole is the kernel itself.** The 5 µs of `bench lab` are for AVX-512 and the threshold of 16 other labs.
Here a lab returned 5.5 hits for each query, of which 0.3 win, so its thresholds were worth little. The rest is flat: no function outside the kernel has over 1.2% of the whole.
Twice the rate needs 13 µs on Zen 3 with 92% of the cores busy, which is less than the labs alone took.

**The floor of the tiers,** estimated: a pair is about 150 bytes down and 260 up on a lab's link, and about half of that on each of two more links. At 1 ns a byte and link for AES, copies and TCP that is 0.9 µs.
Twelve visits to a hit at 20 ns and 3 KB of JSON for each spectrum add 0.4. So the floor is near 1.3 µs, where they take about 6. Most of the difference is waking up cold for a frame.

## The changes

From two profiles of the sliced mesh on nine cores of Zen 5, one before and one after, at 170 batches a second. Each change has functions of its own, so the table gives their time.
The kernel's own time differed by 2% between the two.

| Change | Function | Before | After |
|---|---|---|---|
| Lists of peaks are read apart from the rest of the JSON, eight digits at a time | Parsing numbers | 0.27 or more | 0.12 |
| A merge looks for a twin only if a hash says that there may be one | `top_k`, at leaves and gateways | 0.35 | 0.27 |
| Fields are read whole, and a list is copied before it is walked | `deserialize`, at leaves | 0.059 | 0.019 |
| A lab writes a part's hits to one list, and sorts them out once | Its closure, and all copying at labs | 0.42 | 0.37 |
| A peptide is checked in four words, and the limits are fetched first | `could_be_found` | 0.200 | 0.192 |
| An answer's field names are written as they are | | | Not timed alone |
| A part reads the processor's clock twice, and not four times | | | Not timed alone |
| **Gateways** | | 2.83 | 2.39 |
| **Leaves** | | 1.86 | 1.74 |
| **Regionals** | | 1.88 | 1.76 |
| **Labs** | | 11.63 | 11.21 |

That is 6% in all, of which a third may be the machine's drift. Two changes came later.

- **One thread for each gateway,** where `up` starts more than four on a machine. On Zen 3 gateways took 2.20 to 2.52 µs in six runs with four threads, and 1.87 to 1.97 in three runs with one.
  This is a setting of the launcher. A gateway on a machine of its own keeps its four.
- **The strongest peak bounds a hit,** so a leaf seldom sorts a query's peaks for a chance hit. The sort took 0.08 µs. We did not time the change alone.

## What gained nothing

| Idea | Result |
|---|---|
| Larger frames for the kernel | A frame has 870 queries at the peak. `bench lab` with AVX2 was 144, 164, 164 and 170 times as fast as its plain scan with frames of 400, 800, 1,600 and 3,200. So 4% is left |
| Huge pages for the heap (`MIMALLOC_ALLOW_THP=2`) | Copying got a quarter cheaper, and zeroing pages took it back: 17.3 µs for 17.1. The index is 90% in huge pages already |
| Only the winners carry their text | Not built. It needs a second round trip, the kernel reads each peptide anyway to tell twins, and the text is a third of a hit. Tiers already pass it on undecoded |
| A cheaper load generator | Not built, since it takes nothing from the nodes' cores |

## Why it stops with idle cores

On a quiet host, 300 batches a second passed with 79% of the cores busy. Offered 370 and 450, gateways admitted 284 and 280, and the cores were 72% busy.
**So 72% is where admission settles once it refuses,** because it then aims at a lower delay. It is not where the mesh begins to fail.

We then offered a sliced mesh 396 a second, which should have filled 90% of it, once for each row. The host took 9 to 17% of the CPU throughout, so only the large differences count.

| Variant | Good | Busy | Threads of labs that waited for a core |
|---|---|---|---|
| Unchanged | 71% | 64% | 9 |
| A job's threads double every 8 ms, and not 30 | 58% | 62% | 31 |
| Labs under `SCHED_BATCH`, with a niceness of 5 | 62% | 66% | 7 |
| Admission ignores the aggregators' own lag | 68% | 69% | 20 |
| **No admission** | 46% | 90% | 64 |
| One thread for each gateway | 80% | 69% | 11 |

Admission is not too timid: without it, fewer batches were good. Later, 16 sliced labs on ten quiet cores of Zen 5 passed 30 s while 89% busy.

**A wrong guess.** Forty threads were runnable on 28 cores that were 64% busy, so we blamed Linux for queueing woken threads beside idle cores. A new thread is put on the idlest core, and we thought of starting one for each job.
We first wrote a model without any mesh, in which 32 threads are woken every 40 ms and spin. Asked for 25 cores, it got 17.6 to 21.3 in six runs, and the host took most of the rest.
In the one run in which the host took under 6%, a job of 19 ms waited only 1.4 ms at 74% busy. New threads did no better. So on that day the "idle" cores were the host's.
**A peak that was measured while over 2% was stolen says little about the code.** The variants and the model are in "Try ways to fill a machine".

## Link-time optimisation

One commit was built both ways, and ran the sliced mesh by turns on Zen 3 at 280 batches a second.

| | Build on 32 cores | Labs | The three tiers | Stolen |
|---|---|---|---|---|
| Fat, one codegen unit | 622 s, of which 413 in the last step | 12.39, 12.09, 12.37 | 4.73, 4.49, 4.63 | 3.0, 1.1, 1.2% |
| **Thin, 16 units** | 190 s | 12.34, 12.39, 12.68 | 4.84, 4.84, 5.05 | 3.2, 1.9, 5.1% |

Both builds shared the cores for their first 190 s. Thin lost 0.4, 3.9 and 4.3%, and the larger losses came with more stolen time, so we take it for about 2%.
We chose thin, since everybody who installs from source pays the seven minutes. `CARGO_PROFILE_RELEASE_LTO=fat CARGO_PROFILE_RELEASE_CODEGEN_UNITS=1` gives the other.
We did not compare them among 2,000 thin labs, where cold code matters more.

## Labs that have taken deposits

`bench lab --spectra 6000000 --seed 772 --first-wave 1 --queries 1600 --frame 800 --hours 2`, once on Zen 5: a query took 1.031 times as long as in one layer, and 1.057 at worst. None of 8,200 answers was wrong.
Merging took 2.4% of a core, which for 32 labs is 0.8 of the 28 cores. So an aged mesh should peak about 5% lower. Runs of 6 and 12 hours did not end in the five minutes that we gave them, and we aged no whole mesh.

## Against 0.2.0

08a89b51 and a80e70ed, which also has a quicker kernel, cheaper TLS records and more patient waves. Both were built with `--profile quick`, on 32 cores of Zen 3.
Each mesh was filled once, and each run rebuilt its indexes from the logs in 41 to 47 s. No checked answer was wrong.

```sh
scripts/overload hundreds peak --binary BINARY --dir MESH --begin-at RATE \
    --shape='--labs 32 --spectra-per-lab 6000000' --set lab.index_in_memory=true --seconds 30
```

| | Trials of 10 s | Runs of 30 s | Peak | Busy | µs a pair: in the best trial, and at the peak | Stolen |
|---|---|---|---|---|---|---|
| 0.2.0 | 290 and 310 passed, 331 failed | 310 failed | **287** | 72% | 22.1, 22.2 | 5 and 2% in the long runs |
| Now | 380 and 494 passed, 527 failed | 494 to 392 failed | **363** | 81% | 14.1, 20.1 | None |
| Now, again | The same | 494 to 336 failed | **311** | 46% | 14.4, 13.5 | 1 to 4% in the long runs that failed |

In the trial at 494, labs took 10.6 µs, gateways 1.3, leaves 1.1 and regionals 0.9. Twice the rate would need 13 in all with 92% busy.

**We do not know for certain why the long runs failed.** The host is the likelier cause. One binary took 20.1 µs at one peak and 13.5 at the other, both with nothing stolen.
The directory, whose work hardly changes, took 1.5 times as much CPU in the first. So a host can be a third slower without any sign in `machine_stolen`: compare the directory's cores too.
That does not explain why all three searches slowed down just as their long runs began. Rewrites of the indexes may begin about then, but the labs did not slow down much more than the tiers.

**A guess that we could not confirm:** that gateways went on refusing after the trial at 642, as in [F1240](bugs/README.md). Nine of the ten long runs that failed had only refusals. We did not keep their reasons.
Three tries on sliced meshes on Zen 5 overshot by up to 1.8 times, and each recovered at once. Use `--reports`, and print the reasons, next time.

## What is left, largest first

1. **Weak thresholds.** On Zen 3 the kernel takes 14 µs with none, 10 at 0.17 and 6 at 0.25. Thirty-two labs cannot give much over 0.2.
2. **Frames between gateways and regionals:** heartbeats, pongs and second copies on 128 links, about 1.5 µs by estimate.
3. **`Traffic::describe`** waits for memory, for 6% of a gateway's time.
