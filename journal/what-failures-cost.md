# What failures cost, on real processes

The goals for failures had probes, simulations and `scripts/overload`, but the promise check had no episode for most of them. Its sixth part now has (`checks/promises/strain.py`).

## Measured

The check ran with 12 labs, `--mesh-cores 6 --deposits-per-s 1`, on eight cores of an AMD EPYC. Each row is one run. The mesh carried 1,331 batches a second.

| Episode | Build | Outcome |
|---|---|---|
| Gateways short of CPU | 78f49acc | 512, 551 and 518 good a second of 516, 1,019 and 2,003 offered |
| Regionals short of CPU | 78f49acc | 489, 611 and 496 of 489, 993 and 1,993. That is 81% of the peak, against a limit of 80 |
| Leaves short of CPU | 141b03b0 | 309, 381, 341 and 339 of 333, 674, 1,351 and 2,637 |
| Two of 12 labs stalled, at 130 batches a second | 141b03b0 | A median of 54 ms, against 57 |
| Three restarts with no other fault | 141b03b0 | No batch lacked the lab from 3 s on |
| Three large labs pause, at a third of the limit | 141b03b0 | All 10,586 batches were good |
| A shutdown without a replica, and `/healthz` | 141b03b0 | As promised |

All but 5 of the refusals came within 250 ms. The run of the first two rows was stopped as it closed, so only its spans were judged, and not its answers.

`scripts/overload hundreds peak kills kills kills kills kills --seconds 30` ran at 78f49acc on those cores, with 32 labs of 4 million and `--mass-slice 0.01`. The peak was 159 batches a second.
At 80% of it, the five runs had 100, 99.97, 100, 100 and 100% good, and no refusal. The cores were 64 to 68% busy.

## Wrong guesses

- **"A tier that gets the CPU for a load has that load as its limit."** Its cost for a batch falls as the load rises, and the side load has a share too. Tiers completed 2.4 to 4.8 times the load by which they were starved. So the episode climbs a ladder, and takes the best step as the peak.
- **"Four cores will do for the mesh."** With five changes a second at each lab they were full at any load, and the limit fell from 276 to 68 and then 10. `kills_under_load` cost 4.4% there, all by refusals. That is its only run in the check.

`stalled_labs` has the check's steady load, so it does not show a stall that a quiet mesh has yet to notice. [quiet-labs.md](quiet-labs.md) has that.
