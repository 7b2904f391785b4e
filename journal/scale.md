# Runs on many machines, before the one at full size

This is a record of earlier runs; [the results](../docs/evaluation/results.md) has the current figures. All but those of
the first section are of version 0.1. They offered
[the standard workload](../docs/evaluation/measuring.md#the-standard-workload), on virtual machines of 8 cores and 32
GiB: the `global` WAN, 3,000 researchers, 400 batches a second, 1% of the labs stalled, and deposits flowing. Each
figure is from one run. [journal/many-machines.md](many-machines.md) has every run, the failed ones too, with its
commit.

The machines share their hosts with strangers. They differ twofold in speed, and a host sometimes takes
a third of one for a while. We did not pick them, but one that kept losing a tenth of its time was
replaced before the runs in the table below, all but the second. In the earlier runs that the journal
lists, machines were much more disturbed than in these.

## On the way to full size

Three smaller runs came before the one at full size. [bench-scale.md](../docs/reference/bench-scale.md) has the commands, and
[journal/full-size-run.md](full-size-run.md) all the figures. No answer was wrong in any.

| What it tried | Where | Result |
|---|---|---|
| 2,000 labs at full density, over 0.25% of the masses | One machine of 32 cores | **A miss:** under 9% good at 40 batches a second of mean 10, and about 62 ms of CPU for a query spectrum, where 25 was the goal |
| Machines filled and loaded as at full size | 8 machines of 8 cores | Filled in 232 to 315 s, with 4.5 GB of memory and 2.3 GB of each disk to spare. A first version of the kernel passed only at a mean of 25 |
| The tiers at full width, with thin labs | 128 machines of 2 cores | 2,000 labs were ready 28 s after the start. 99.95% good at a mean of 25; at 50, these small machines ran out of CPU |

## 2,000 labs

In each run of 180 s, the directory's leader, a gateway, a regional and a leaf are killed at second 90,
and stay dead.

| Spectra | Mean batch | Nodes a lab | Cores | Used | Good | Wait, p50 and p99 | Good in the second before the kill |
|---|---|---|---|---|---|---|---|
| 200 million | 100 | 1 | 384 | 102 | **99.59%** | 640, 963 ms | 97.1% |
| 203 million | 100 | 2 | 384 | 108 | **99.88%** | 635, 969 ms | 97.1% |
| 200 million | 200 | 2 | 512 | 217 | **99.84%** | 679, 971 ms | 94.0% |
| 1 billion | 100 | 2 | 512 | 270 | **99.92%** | 652, 968 ms | 97.6% |
| 1 billion, 30 s, no kill | 200 | 2 | 512 | 314 | 47.20%, a miss | 837, 977 ms | |

- **The kill** spoils some of the batches that are in flight. In all four runs, every batch sent in the
  five seconds after it was good.
- **Nothing was wrong** in any run. Every answer's coverage and freshness were checked, and over 1,000
  spectra a run against the oracle. All deposits were acknowledged.
- **A billion spectra with full batches is out of reach of 512 cores.** The labs took 241 at half
  that load. The gateways refused 44% of the batches, and 38,000 spectra a second stayed good. The WAN
  simulator lagged in that run.
- **With one node a lab, the mesh is as good as its slowest machine.** The first row needs machines that
  are left alone. With two nodes a lab, regionals go around a slow one.

Where the cores and bytes go:

| Run | Labs | Leaves | Regionals | Gateways | Frames to labs | Between nodes | Candidates a query |
|---|---|---|---|---|---|---|---|
| 200 million, 100, one node | 80.2 | 16.6 | 3.3 | 1.9 | 59,000/s | 16 GB/s | 22,000 |
| 200 million, 200 | 173.1 | 33.5 | 6.6 | 3.5 | 107,000/s | 32 GB/s | 22,000 |
| 1 billion, 100 | 240.6 | 22.6 | 4.5 | 2.5 | 106,000/s | 17 GB/s | 109,000 |

A lab receives 157 or 158 bytes for each query spectrum. Most of the traffic is from a leaf to its labs,
which share a machine here, so it passes through TLS and the simulator but no wire.

## Real density

Six labs of 120 million spectra in all, on 8 machines, under 400 full batches a second for 180 s:
**99.95% good on 11.9 cores** of the 64. The wait was 490 ms, and 780 at the 99th percentile. Of 1,006
spectra checked, none was wrong.

| Lab, in million spectra | 5 | 10 | 15 | 20 | 30 | 40 |
|---|---|---|---|---|---|---|
| Cores | 0.82 | 1.09 | 1.29 | 1.56 | 1.73 | 2.67 |
| CPU for each query spectrum, µs | 12.2 | 16.3 | 19.3 | 23.5 | 25.9 | 40.0 |
| Memory, GB | 1.9 | 3.7 | 5.5 | 7.3 | 10.9 | 14.4 |

This is all that the lab's process used, each on another machine. One of the six is always stalled, so
each worked for 150 of the 180 s, and the second row allows for that. The run is from before f3f9cb7,
which made large labs quicker.

A lab of 50 million did not fit a machine's 32 GiB of disk, because its first merge needs room for the
index twice. [kernel.md](../docs/design/kernel.md) measures large labs on their own.

## Reproducing it

Any Linux machines will do that reach each other and agree on the time. Use a multiple of eight, so that
each holds one region. Make an authority once, and copy `keys/authority` and the binary to all:

```sh
spectramesh admin init --mesh keys --directory a:1,b:1,c:1 --registrar a:2   # the addresses are not used
```

On machine number `$I`, from 0, with all their names in `$HOSTS`, separated by commas:

```sh
sysctl net.ipv4.tcp_wmem="4096 16384 33554432"
spectramesh up --dir mesh --hosts $HOSTS --machine $I --authority keys/authority --base-port 2100 \
    --wan global --researchers 3000 $MESH &
```

When all say that they are up, choose a Unix time `$T` half a minute ahead. Run this on each, and merge
the shares anywhere:

```sh
spectramesh bench mesh --mesh mesh --start-at $T --share share-$I.json --batches-per-s 400 --seconds 180 $LOAD
spectramesh bench merge share-*.json --json
```

| Run | Machines | `$MESH` | `$LOAD` |
|---|---|---|---|
| 200 million | 48 | `--labs 2000 --spectra-per-lab 100000 --gateways-per-region 2 --fan-out 42`, and `--lab-replicas 2` for two nodes | `--kill-at 90` |
| Full batches | 64 | `--labs 2000 --spectra-per-lab 100000 --gateways-per-region 2 --lab-replicas 2 --regionals-per-region 4` | `--kill-at 90 --mean-batch 200` |
| A billion | 64 | The same with `--spectra-per-lab 500000` | `--kill-at 90` |
| Real density | 8 | `--labs 6 --lab-sizes 5000000,10000000,15000000,20000000,30000000,40000000` | `--mean-batch 200` |

- Each machine has ports of its own, about 10,000 in all with two nodes a lab. They must lie below the
  ports that the kernel gives to outgoing connections.
- Choose `--fan-out` so that each machine gets one leaf: the labs over the machines, rounded up.
- A billion spectra take 80 s to fill, and 12 GB on each machine. The lab of 40 million takes four minutes.
- Killed nodes stay dead. Stop `up` and start it again before another run.
- `missed_by_machine`, `machine_busy` and `machine_stolen` in the report point to a slow machine.
