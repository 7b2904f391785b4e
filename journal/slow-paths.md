# Paths that are slow and never silent

**The problem.** `chaos` lost 1 to 11% of its batches, and nobody had looked at which. It now lists them in `lost.log`.

## What was lost

These are three runs of 120 s before the change, with seeds 1799554796, 9311 and 4101. They lost 365 batches of 7,726.

| Kind | Batches, about | Cause |
|---|---|---|
| `deadline` and `overloaded`, for many labs at once | 170 | A regional or a leaf had a thin link. It was never silent, so nothing was hedged until it was avoided, after 0.6 s or more. A regional with congested lines also shed what its twin could have served |
| `invalid` | 33 | After a leaf's restart, the hostile node of a lab came back before the honest one, and no other leaf was asked |
| `unproven`, `behind`, and refusals | 130 | A lab or a gateway had restarted or slept in an outage of the directory, or just after a restore |
| `stalled` and `unreachable` | 40 | Both paths were down at once, or a lab woke as the run ended |

## What was changed

A child passes its results up after a fixed hold. So what it owes after that is **overdue**, and is asked of another path (`search/relay/overdue.rs`). A leaf waits 300 ms, a regional 350 and a gateway 500, each beyond the round trip.
These hedges have a budget of their own. By our reckoning, the hiccups of `chaos` use up the one for silence.

**The hard part is to blame the path, and not the labs.** A hedge gives slow labs their work twice.

| Rule | Outcome |
|---|---|
| Blame the path if many labs are overdue, and they were not late in the last second ("Blame a path when many of its labs are overdue") | As labs turn slow, they have not been late yet. Their work was doubled, and two tests of recovery failed: 30% of a load was refused 5 s after the fault |
| **Blame it if its pings are far later than its twin's** | Chosen. A gateway's striped link hides a regional's thin lines, so the regional says how late its own pings are, in a field that was unused |
| Avoid an aggregator only if its latest pong is late too, so that a pause is soon forgotten | It kept a leaf avoided that should have been tried again, in a test. Dropped |

The hedges shifted the simulation's losses, and so showed another fault. One lost packet, 8 s after a leaf had got its work back, had it avoided for 80 s. Only the first 5 s of a trial are now that strict.

A gateway also asks the twin of a regional that sheds, if the twin offers a cheaper way. And `invalid` gets a second try.

## On real processes

Each cell is one run of `chaos --seconds 120`, on an Intel Xeon whose other cores were busy. Three runs shared ten cores, or five in the last row.

| Good batches, with seed | 1799554796 | 70211 | 70212 | 70213 | 70214 | 70215 | 9311 |
|---|---|---|---|---|---|---|---|
| 0.4.0 | 87.3% | 98.8% | 99.1% | 98.1% | 97.9% | 98.9% | |
| Before the hedges | 91.1% | 99.0% | 98.7% | 97.9% | 99.2% | 98.8% | |
| With them | 89.6% | | | 98.9% | | | 91.4% |

Before the hedges, `invalid` cost 7 to 12 batches in every run, and with them 0 to 5. **The goal of 98% is missed on the first seed, and we have shown no gain in the whole.** Six more runs on saturated cores had 25 to 69%, and no wrong answer.

On that seed one gateway sleeps through a restore, in which a lab loses deposits and its curator accepts the loss. It wakes in an outage of 14 s, so it cannot hear of that, and rightly calls the lab `behind`.
That costs 123 to 144 batches, or 5%. Only a proof of the acceptance that travels without the directory would help. Seed 9311 loses most while both ways to a lab are faulty, and to the quotas that those seconds begin ([F1040](bugs/F1040-chaos-misses-its-floor-on-a-seed-with-slow-links.md)).

| Case of `scripts/overload` | Mesh | Outcome |
|---|---|---|
| `pauses`, before the hedges | 45 labs of 100,000 and three of 12 million, with `--mass-slice 0.05`, at 200 batches a second on 8 cores, 69 to 74% busy | 99.94 and 99.96% good in 24 s, and no refusal |

[Kills at 80% of the peak, and twice the peak](../docs/evaluation/results.md#failures-and-overload) were measured on a machine of their own. These cores had no steady peak: a spectrum's CPU doubled within minutes, in every role alike.

**The cases `leaves` and `regionals` have no figures yet,** and only the simulation shows that starved regionals have no cliff.
We first starved a tier with a niceness of 10 beside eight busy loops. The leaves then completed 3 of 20 batches a second and 35 of 160, and the regionals next to none. We think that they waited too long for each turn on the core, so those cases now only confine the tier.

## More saved room for a quota

A quota saves unused room for 50 ms, so it refuses batches that come close together although it has room on average. We stopped two machines of eight for 45% of the time, in simulation, and offered 0.3, 0.6 and 1.5 times the peak.
With a large batch, half a trip or a whole trip of saved room, up to a fifth more was let in. But the good batches stayed at 0.15 to 0.24 of the peak, against 0.16 to 0.20, on two seeds. So the rule is as it was.
