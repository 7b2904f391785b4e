# What the fixes cost

Each [bug's page](bugs) has its own cost. These runs measure them together, by turns on an otherwise idle virtual machine of 32 cores, with 200 labs unless the command says otherwise. Three runs prove little.

## Under an ordinary load

Up to b6419d2, the fixes added 7% to the messages: 31,705 a second, against 29,642 at 8bd944f. The CPU, the waits and the share of good batches did not change.
At 427 batches a second, which was the peak of both, 8bd944f was 99.41% good and 1274218 was 99.27% good, in one run each.

## At twice the peak

The command was `scripts/overload hundreds 2P --seconds 30 --peak 427`, on builds without link-time optimisation. The goal is 384 good batches a second. No checked answer was wrong.

| Sitting | Code | Good batches a second | Partial answers | Good in the worst second |
|---|---|---|---|---|
| 1 | 8bd944f | 436, 474, 456 | 0.9, 0.7, 0.4% | 29, 47, 46% |
| 1 | 1274218, with the first rules for [trials of a cut](bugs/D3-refusals-outlast-the-fault.md) | 408, 392, **362** | 3.7, 4.5, 5.0% | 2, 4, 2% |
| 2 | 65cb000, which puts off a trial while the delay creeps back | **334**, 449, **374** | 5.5, 0.4, 0.8% | 2, 44, 30% |
| 2 | A draft that also puts it off under a flood | 422, 422, 403 | 0.6, 0.2, 0.8% | 30, 44, 29% |

The figures in bold miss the goal. In the first run of 65cb000, one second had only 10% refused and 84% partial, which is what a failed trial looks like. Its two misses also had the most CPU taken by the host, about 1%.
The rule that is in force differs from the draft in that it judges an idle mesh by its mean delay, so that one ripple does not count.
In a third sitting, c1c3ac4 with that rule gave 392, 444 and 434, against 361, 458 and 446 for 8bd944f.

## At twice the peak, after the latest fixes

These runs compare 8bd944f with daa1b89, by turns, with the same command as above and no link-time optimisation. Good batches did not collapse: every run met the goal of 384 a second.
No batch was late, and none of the 100 spectra checked in each run had a wrong answer.

| Code | Good batches a second | Partial answers | Good in the worst second | Median wait |
|---|---|---|---|---|
| 8bd944f | 446, 461, 469 | 0.4, 0.4, 0.4% | 39, 43, 46% | 672, 674, 679 ms |
| daa1b89 | 398, 441, 439 | 1.6, 0.5, 0.5% | 24, 44, 45% | 677, 711, 703 ms |

By the medians, the fixes together cost 5% of the good batches, and added 29 ms to the wait and 4% to the messages. Each run of daa1b89 had fewer good batches than any of 8bd944f.
In its first run, one second had 29% partial answers, and the next two had 65 and 68% refused. We did not trace the cause. The host took at most 0.1% of the CPU in any run.
The peak of 427 was not measured again, and three runs prove little.

## A read of the directory for each batch

These runs compare 043e7ad with the fix of [F140](bugs/F140-two-frozen-machines.md), and the others that came with it. Each ran once, and figures compare only within a sitting. No checked answer was wrong.
The first two cases are `bench mesh --labs 2000 --spectra-per-lab 20000 --researchers 3000 --wan global --network-faults --batches-per-s 400 --mean-batch 10 --seconds 40`, with seeds 90417 and 90418. The third is the run at twice the peak.

| Sitting | Code | Good, steady | Median | Good, with `--kill-at 15` | Good at twice the peak |
|---|---|---|---|---|---|
| 1 | 043e7ad | 99.99% | 686 ms | 99.97% | 0.91 of the peak |
| 1 | A draft | 99.63% | 737 ms | 97.13% | **0.83** |
| 2 | 043e7ad | 99.98% | 700 ms | 99.90% | 1.03 |
| 2 | b9b7bcf | 99.97% | 728 ms | 99.09% | 1.04 |

The draft read on one connection, and dropped a first wave whenever one of its labs had deposited. In the first sitting a region lost its only gateway, and its batches are left out. The second had two in each region.
The directory takes 0.2 cores more, and so do the gateways. What the kill still cost was [F234](bugs/F234-election-costs-far-labs.md).

## 2,000 thin labs, with nodes killed halfway

**One of three runs of 7e6733e missed the goal of 99% good, and another barely met it.** One run of 8bd944f missed it too, while the host was busy.
These runs compare the two by turns, in the order of the table, and none was left out. The builds were `cargo build --locked --profile quick -p spectramesh`, and `ulimit -n` was 20,000.

```sh
spectramesh bench mesh --labs 2000 --spectra-per-lab 20000 --researchers 3000 --wan global --network-faults \
  --batches-per-s 400 --mean-batch 10 --seconds 180 --kill-at 90 --gateways-per-region 2
```

| Code | Good | Covered | Refused | Seconds under 99% good | Median wait | Cores used by nodes | Messages a second | CPU taken by the host |
|---|---|---|---|---|---|---|---|---|
| 8bd944f | **91.20%** | 92.18% | 7.52% | 38 | 702 ms | 19.6 | 72,436 | 3.8% |
| 7e6733e | 99.01% | 99.92% | 0.00% | 21 | 769 ms | 22.3 | 77,413 | under 0.1% |
| 8bd944f | 99.87% | 99.98% | 0.00% | 2 | 698 ms | 20.6 | 74,535 | 0.2% |
| 7e6733e | **98.03%** | 99.64% | 0.11% | 23 | 764 ms | 22.0 | 77,558 | under 0.1% |
| 8bd944f | 99.98% | 99.99% | 0.00% | 1 | 685 ms | 19.5 | 75,200 | under 0.1% |
| 7e6733e | 99.62% | 99.96% | 0.00% | 12 | 760 ms | 21.8 | 77,865 | under 0.1% |

The figures in bold miss the goal. In every run, all 6,175 deposits were acknowledged, and none of the 1,000 spectra checked had a wrong answer.
Of about 72,000 batches a run, 13, 8 and 7 were answered late by 8bd944f, and 16, 39 and 15 by 7e6733e.

By the medians, the fixes together took the good batches from 99.87% to 99.01%, and added 66 ms to the wait, 12% to the CPU and 4% to the messages.
The gateways went from 1.7 to 2.4 cores, the directory from 0.2 to 0.6, the leaves from 4.5 to 4.9, and the labs from 11.9 to 12.7.

The first run of 8bd944f had 36 of its 38 bad seconds in the first minute, before the kill. The host is the likely cause, but we have its share only for the whole run.
The host does not explain the losses of 7e6733e. It had no bad second until the kill, and then had them on and off from second 100 or later to the last ten seconds. In the worst second of each run, 66, 8 and 88% were good.
Most of the batches that were not good lacked a healthy lab that had missed the deadline. We did not trace the cause, and made no run without the kill.
So we do not know whether it is the kill, or the labs' growth by deposits on a machine that was 72 to 73% busy, against 64 to 68% for 8bd944f.

## 2,000 thin labs, with a hash in every pin

These runs compare version 0.2.0 (08a89b51) with f23a7e85, by turns on a quiet machine of 32 cores (AMD EPYC), in the order of the table. None was left out, and no node was killed.
We suspected [the hash in each pin](pin-hash.md), which doubles the pins' bytes, and one more write to the directory at each lab's start. `ulimit -n` was 20,000.

```sh
CARGO_PROFILE_RELEASE_LTO=false CARGO_PROFILE_RELEASE_CODEGEN_UNITS=16 cargo build --release -p spectramesh
spectramesh bench mesh --labs 2000 --spectra-per-lab 20000 --researchers 3000 --wan global --network-faults \
  --batches-per-s 400 --mean-batch 10 --seconds 30 --gateways-per-region 2 --json
```

| Code | Good | Median wait | p99 | Cores used by nodes | Messages a second | WAN, MB a second | Of those, from gateways | Wrong | The whole command |
|---|---|---|---|---|---|---|---|---|---|
| 08a89b51 | 99.98% | 735 ms | 972 ms | 21.0 | 82,191 | 1,294 | 20.6 | 0 | 95 s |
| f23a7e85 | 99.98% | 739 ms | 972 ms | 21.4 | 82,208 | 1,321 | 31.4 | 0 | 88 s |
| 08a89b51 | 99.99% | 731 ms | 972 ms | 21.1 | 82,246 | 1,297 | 20.6 | 0 | 87 s |
| f23a7e85 | 99.99% | 733 ms | 972 ms | 21.2 | 82,718 | 1,318 | 31.4 | 0 | 89 s |
| 08a89b51 | 99.96% | 732 ms | 972 ms | 20.8 | 82,428 | 1,296 | 20.6 | 0 | 95 s |
| f23a7e85 | 99.98% | 732 ms | 972 ms | 20.9 | 82,875 | 1,319 | 31.4 | 0 | 89 s |

Each run offered 12,000 batches, refused none, had all 1,132 deposits acknowledged, and checked 1,000 spectra. The host took at most 0.2% of the CPU.

**The fixes added 1.8% to the WAN's bytes, and nothing that we could measure to the waits or the good share.** By the medians, gateways send 53% more, regionals 12% more (51.5 to 57.7 MB a second) and leaves 0.7% more (1,041 to 1,048).
That is where pins travel, but we did not measure the hash by itself. The medians of the CPU and the messages rose by 0.8 and 0.6%, and their ranges overlap.
The regionals went from 1.32 to 1.42 cores, and a directory replica from 130 to 144 MB. The whole command, which includes starting 2,000 labs, took no longer. We did not time the start by itself.

The p99 lies at the deadline in both, so it could not have shown a small cost. Three runs of 30 s say nothing about the peak, about kills, or about gateways on thin links.

### Look-ups of 2,000 sequences, and `status`, at half the peak

**With the 5 s deadline of our own clients, all 33 look-ups met the goal of 2 s. With the API's default deadline of 1 s, 30 of 33 were refused with 503.**

These are three runs of de312337, with the same build on such a machine. Each started the mesh above with `up --guarded`, and loaded it with `bench mesh --mesh DIR --batches-per-s 250 --mean-batch 10 --seconds 85`,
with the usual deposits and 20 stalled labs. We took 250 as half the peak, and did not measure the peak again.

From the seventh measured second, a script sent one look-up, and then 11 rounds of the last five rows below, one request at a time and in that order. Each was a `POST /v1/peptides` by a random researcher.
*Held* sequences were drawn anew each time from the 12,700 to 12,900 in the hits of 3,000 searches: the spectra of `example.mgf`, with random precursors from 400 to 900. Their answers had 60,000 to 86,000 forms, in up to 5.5 MB.
*Absent* ones were the same behind a `W`. A wait ends when the body has been read, and has no simulated way between researcher and gateway. We counted the forms, and did not compare them with an oracle.

| Median and longest wait | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| The first look-up after the start: held, default deadline | **503** | **503** | 888 ms |
| Held, default deadline | **11 of 11 got 503** | **9 got 503**; 577 and 640 ms | **10 got 503**; 736 ms |
| Absent, default deadline | 871, 875 ms | 730, 871 ms | 675, 873 ms |
| Held, `deadline_ms` 1,800 | 740, 1,413 ms | 752, 1,090 ms | 741, 829 ms |
| Held, `deadline_ms` 5,000 | 861, 1,189 ms | 893, 1,105 ms | 1,025, 1,179 ms |
| `spectramesh status` | 1,062, 1,368 ms | 1,185, 1,341 ms | 1,149, 1,270 ms |

Every answer covered 1,979 to 1,981 labs. With the longer deadlines, each missing lab was `stalled` or `unreachable`. The 33 answers for absent sequences also lacked a lab by `deadline` 11 times.
`status` exited with 2 each time, as it should while labs are stalled.

| The searches meanwhile | Good | Refused | Good in the worst second | Seconds under 99% good | Median wait | Cores used by nodes | Wrong |
|---|---|---|---|---|---|---|---|
| Run 1 | **98.40%** | 0.69% | 37% | 6 to 10 | 710 ms | 17.5 | 0 |
| Run 2 | 99.97% | 0 | 98.8% | 6 | 707 ms | 16.4 | 0 |
| Run 3 | 99.99% | 0 | 99.6% | None | 706 ms | 17.2 | 0 |

Two things are open.

- **The refusals.** They came after 941 to 1,048 ms, and we did not keep their text. By `gateway/deadline.rs`, the gateway waits for labs until about 870 ms, since it expects 3 MB. An answer of 4 to 5 MB must be begun by about the same time,
  and has yet to be made. So a large look-up that waits until its cut-off is probably always refused, where it could have been partial. That does not explain why so many waited so long, when most with a deadline of 1,800 ms were done in 800 ms.
  In every round but the first they came straight after `status`, so these runs cannot tell the deadline's part from that of the order. `lookup --fasta`, Python's `lookup_sequences` and the page's protein look-up ask for 5 s.
- **Run 1 missed the goal of 99% good.** All its bad seconds, and the one of run 2, begin with the first look-up, at which all 2,000 labs make their tables on the same 32 cores. That is the likely cause, but we did not trace it, and made no run without look-ups.
