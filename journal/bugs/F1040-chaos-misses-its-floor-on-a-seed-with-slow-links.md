# F1040: Labs stay `overloaded` after slow links heal, and `chaos --seed 9311` misses its floor

It is open. It costs only coverage: no run had a wrong, stale or late answer.

## How it shows

`spectramesh chaos --seed 9311` must have 90% of good batches. These are all our runs, each on three cores of its own.

| Build | Good | Refused | Lacked a healthy lab |
|---|---|---|---|
| 0.2.0 | 89.8% | 3 | 124 |
| Before the new gateway, tree and rules of overload | 93.0%, 91.2% | 28, 12 | 69, 100 |
| About 6bc15142, with them, and before guessed thresholds | 89.0%, 88.9% | 35, 85 | 115, 64 |

So the seed is hard for every build. It slows a leaf's link to 0.04 Mbit/s, and then a regional's, which cost about 60 batches before the changes too. Two runs are few, but the logs show two losses that are new.

- One gateway refused 11 batches with 429 in one run, and about 60 in the other. The earlier build refused 1 in the run that we read. This looks like F1030.
- Labs are `overloaded` within 2 ms, seconds after the last slow link has healed. In the first run that was at 24.9 s, and 14 batches from 26 to 29 s lacked healthy labs so. The earlier build lost none there.

## Causes that are mended

- A line's cut shed for 3 s after its queue had gone. It now spares a line whose pongs have been prompt for 0.5 s.
- An aggregator with a cut was no longer avoided, and got work that its twin could carry.
- Two avoided twins counted as equal, although one had long recovered.
- A regional with a slow link cut the lines to both its leaves, and answered `overloaded` so quickly that gateways took it for the least loaded. It now offers its labs at a higher cost.
- A fault's quota stayed low until it ended. It now [surges](../surging-quota.md) too.

The first four each have a test, in `congested_lines.rs` and `extra_work.rs`.

## The seed still misses its floor

| Build, on cores of its own | Good | Refused | Lacked a healthy lab |
|---|---|---|---|
| Before these, on three | 87.3% | | |
| With the first two, a debug build on three | 89.0% | | |
| ... and a surge for every quota | 87.1% | 28 | 145 |
| With the first four, on two | 87.0% | 70 | 93 |
| With all five and the rule below, on two | 83.6%, 91.6% | 57, 0 | 160, 108 |

**So we showed no gain on this seed.** Two runs of one build differ by more than the builds do, since the faults shift against each other by up to a second.
Half of the loss is from 18 to 23 s, when a leaf at 0.04 Mbit/s, a regional at 0.35 and then the other leaf are slow, and the other regional has just been paused.

## The refusals

One slow regional of two passed for a full mesh, and the quota that it began outlived it by 6 to 8 s. Gateways now have [a quota of work in flight](../quota-of-work-in-flight.md), which ends soon after its cause.
The delay of an aggregator is also left out once sound twins are at work for all its labs (`search/relay/upper_tier.rs`). `the_lag_of_an_aggregator_whose_twin_has_taken_over_is_no_backlog` tests that.
An earlier try did not ask whether the twin reports any labs, and so failed `the_delay_behind_leaves_that_are_all_avoided_is_still_reported`.

Seed 9311 then had 85.1% good batches, in one run on busy cores. The cuts of labs and lines still begin at one delay and hold a stricter one. That may be why healthy labs are missing.

[Later runs](../acceptance-without-the-directory.md#chaos-afterwards) have 81001 as another such seed, and an attempt that failed.

## Proposed fix

A review of 0.5.0 proposed this, and has not tried it. End a cut when its line has been prompt.
