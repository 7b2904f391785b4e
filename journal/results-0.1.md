# Version 0.1 against its goals

This is a record of the first release; [the results](../docs/evaluation/results.md) has the current figures. It lists
each goal, the figure reached, and the command that shows it. **Misses are bold.** The linked pages give the machines,
the commits and the worse runs. Commands are those of `spectramesh` unless they begin with `cargo` or a path. The final
code is d69c600. It differs from 537d191 only in when a lab saves its log of searches. The checks on real files need
`SPECTRAMESH_DATA`.

## A right answer

| Goal | Reached | Command |
|---|---|---|
| The worked scores, to the last digit | 20 of 20 | `cargo test -p spectramesh-spectra` |
| Every real file gives its count | All do | `cargo test -p spectramesh-formats` |
| `hek293_hcd`, known peptide first: 128 of 132 at 1.5 Da, 125 at 20 ppm | 130 and 131 | `cargo test --test federation real_data` |
| Ceilings settle half of the routed pairs at a floor of 0.7 | 61.8%, at the [baseline](baseline.md) | `bench mesh --labs 200 --min-score 0.7 --batches-per-s 20 --seconds 10 --no-deposits --no-stalls` |
| The same share for the standard workload | 0.13% at the baseline, so by default they are not computed there | The same with `--set leaf.ceilings_from=0` for the floor |
| The README's commands work from a clean clone, without the real spectra | All do, at 537d191; the demo and the tests again on the final code | Those of the [README](../README.md) |
| A summary's size | 32 bytes a spectrum; [what it reveals](../docs/reference/privacy.md) | |

## Through faults

| Goal | Reached | Command |
|---|---|---|
| 500 faults over 10 seeds, no violation | 1,584 faults over 12 new seeds with none, on the final code, and 3,031 over 24 just before its last fix ([journal](faults.md)). **On a machine that is overloaded several times over, runs fail** on the floor of 90% and on time. Such runs [led to two fixes](overload.md) | `chaos --seed 9401 --seconds 90` |
| 10,000 simulated schedules | 14,000, in the tests | `cargo test -p spectramesh-search --test simulation` |
| The checkers catch five planted bugs | All five | `scripts/plant-bugs`, `cargo test -p spectramesh-directory` |
| Power loss, partitions and clock skew on separate machines | 13 power losses, 10 partitions and 2 clock jumps on 7 machines, just before the last fix: no violation. 99.8% of the batches were good with two nodes a lab, and only 91.5% with three, which need two through a directory outage | [checks/audit/README.md](../checks/audit/README.md) |
| An independent audit finds no violation | None in 567 faults on the final code. Earlier code gave nine findings, none a wrong or stale answer or a lost deposit, and eight are fixed ([journal](audit.md)) | `checks/audit/all DIR`, `checks/audit/directed DIR` |
| No answer is ever late | **7 of 890,000 were, in runs built to stop a gateway just as it writes.** That is the finding that remains; the gap was narrowed from about 15 µs an answer to 0.6 | `python3 -m checks.audit.late_answers` |

## One lab

[kernel.md](../docs/design/kernel.md) has the whole table. Commands are flags of `bench lab --spectra 20000000`.

| Goal | Reached | Command |
|---|---|---|
| 25 times the baseline's scan with a threshold, 15 without | 79 and 49 times | |
| 12 µs a query, as a goal | **13.7 µs with a threshold, 21.9 without** | |
| 400 resident bytes a spectrum | 362 | |
| 50 million within 24 GB, and answering 30 s after a restart | 18.0 GB; 5 s, or 15 from a cold cache | `--spectra 50000000`, and `up` |
| A lab of 20,000 no slower than the scan, and idle within 25 MB | 0.71 µs against 2.9; 23.8 MB, though 30 to 32 just after its start | `--spectra 20000`, and `up` |
| Deposits of 100,000 spectra a second and core | **81,000** (68,000 to 105,000) | `--spectra 50000 --deposit-rate` |
| Queries at most 1.3 times as dear under deposits | 1.13; 1.18 after 1,000 deposits, which were of 20,000 and not 50,000 | `--arrivals 60` |
| 12 times one core on 16 | 14.9 | `--threads 16` |
| Never slower than the scan: a floor, distinct spectra, low resolution | 145, 87 and 71 times quicker | `--min-score 0.7`, `--distinct-spectra`, `--low-resolution` |
| Beside other tools, at a million spectra | 8.0 µs; matchms 328, Flash entropy 704 ([comparison.md](comparison.md)) | `scripts/compare.py` |

## The mesh

See [performance-0.1.md](performance-0.1.md) and [scale.md](scale.md). Commands are arguments of `scripts/experiments` (kept at 76c8faa).

| Goal | Reached | Command |
|---|---|---|
| The number at 200 labs of 100,000: 5 times the baseline's | 1,390 spectra a second and core against 190, or 7.3 times, with rates held for 180 s at 537d191. On the final code, held for only 30 s, 1,602 against 197 | `highest NAME SEED RATE` |
| 2,000 labs on 32 cores, 400 batches/s of 10 | At least 99.96% good in three runs on the final code, and 97% just before its last fix. **3 to 90% while a host took 8% or more** | `thousands 400 180` |
| At most 100,000 messages a second to labs, and 1.5 times those at 100/s | 30,300; 1.35 times, against a disturbed run | `thousands 100 15` |
| At twice the load, 80% of the peak stays good, and the rest are refused at once | 113% and 82%, and 109% over 180 s on 32 cores. **From 3% to a tenth are let in and miss a lab** | `load 140 260`, on 8 cores |
| The others stay 99% good beside a greedy researcher | 99.2% and 99.6%, and 99.97% over 180 s on 32 cores | `greedy 50 260`, on 8 cores |
| 2,000 labs, 200 million spectra, 400 batches/s of 100, within 512 cores | 99.59% good on 384, of which 102 were used. On disturbed machines it had been 44 to 76% | [scale.md](scale.md#reproducing-it) |
| Kills at the peak: no violation, and good again within 5 s | None; every batch of the next 5 s was good | The same |
| Toward full batches and a billion spectra | Each alone, with two nodes a lab: 99.84% and 99.92%. **Both together: 47%** | The same |
| 6 labs of 20 million on average, 80,000 query spectra a second | 99.95% good on 11.9 cores; the largest lab held 40 million | The same |
| Stalls raise the median wait by at most 25% | 0.2% | `cures 300 "" --no-stalls` |
| Replicas restore 99% at hot labs that had under 90% | From 54% to 100%, in runs of 15 s | `hot 2200 1`, `hot 2200 3` |
| 200 bytes for each query spectrum and lab | 156 to 162 | Any run |
| 128 Mbit/s over real 0.1% loss, and across 250 ms | Held, with BBR and 32 MB buffers. The simulator is [too quick](../docs/design/wan.md#against-a-real-network) at 40 ms and in its tail | `crates/net/examples/link.rs` |
| The time for a run of 20,000 spectra | 11.7 s, nearly all round trips; 6.2 s with `--parallel 8` | [searching.md](../docs/guide/searching.md) |

## What was known to be weak

- **A gateway that loses its core just as it writes answers late.** For answers of megabytes the gap is wider, and was not
  measured. Clients must enforce the deadline too. Ours [do since 0.2](late-answers.md).
- **A node goes on naming a silent peer** until its refill from that peer is over.
- **All speed figures are on generated spectra and a simulated network.** The generator's chance matches are
  [too seldom high](../docs/design/generator.md). At 2,000 labs the slowest batches are at the cut-off already, so a real network would spoil more.
- **A busy machine ends a run long before its CPU does.** A hiccup near the peak costs [several times its length](hiccups.md),
  and with one node a lab, one saturated machine throttles the mesh.
- **An MSP file that is cut exactly between two peak lines gets a warning, not an error.** Real tools write files that look the same.
- **With one of three directory replicas gone, a restart of another stops deposits** until the first is back or the
  operator overrides. That is the price of distrusting every boot; five replicas have more room.
- **A surge of wide-window searches ends at its deadline,** and is not refused at once.
- **An aggregator that dies late in a far batch costs that batch its coverage.** The answer says so.
- **A lying lab** can send a plausible hit that nobody can detect. It [shows](lying-labs.md) only if it lies often. Several on one leaf can [break its link](review.md).
- **The directory keeps a record of every deposit for ever.**
- **The systemd units have not run under systemd.** The deployment guide was followed in network namespaces.

## What we then thought should change

1. **Drop the early stop from the account of a default search.** Ceilings settle almost nothing without a score floor,
   and routing spares no full-size lab. What pays is passing the k-th score down.
2. **Make two nodes a lab the norm.** A batch that must cover all of 2,000 labs is as slow as the slowest machine, and only a
   second copy inside the lab goes around it.
3. **Let a researcher choose coverage against time.** Admission now refuses everyone to protect the last 1% of labs.
4. **Merge the replicates of a peptide within a lab's index,** or offer a search of consensus spectra. Cost grows with
   candidates, and the exact top k over raw spectra forbids that shortcut today.
5. **Add an error rate.** Decoys and a false discovery rate would turn a similarity into an identification.
