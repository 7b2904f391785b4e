# Stalls and lost packets

## Telling stalled from slow

With 2,000 labs a new one stalls every 1.5 s, and a batch must neither wait for it nor give up on a lab
that is merely big or far. No time-out on *answers* can do both. So time-outs are on *silence*: a node
at work sends a pulse every 50 ms, and silence is counted from when a reply could first have come,
by the link's measured round trip.

| Silent for | The child is | What happens |
|---|---|---|
| 130 ms | quiet | Its work is hedged on another path or replica. The others' hits go up, with its ceilings. |
| 380 ms, and a round trip | on probation | Batches stop waiting, and it gets no more work. |

Any reply, pong or heartbeat ends either at once. An idle lab sends nothing, so the scheme costs it nothing.

A lab that has had its hedge is given up when the *first* path says stalled (9a379eb). Before that,
batches from far regions waited out the second path too, and ran to their cut-off.

200 labs at 193 batches/s on a quiet machine: the median wait was 537 ms with stalls and 536 without,
and the 99th percentile 824 against 640.

## One state machine for all tiers

Gateways, regionals and leaves run the same `Relay`. A child announces which labs it reaches and at
what cost; a lab's replicas are just children that reach the same lab. Hedging across paths, across
replicas and after a crash is therefore one piece of code, and the seeded simulation drives it through
14,000 schedules.

## Lost packets between regions

A loss of 0.1% sounds small. But a link that carries 2 MB/s loses a packet every 0.7 s, and TCP holds
up everything behind each for a round trip, so a 250 ms link stands still a third of the time. A batch
that is held up both ways misses its second.

| Option | By arithmetic, a frame on such a link is held up |
|---|---|
| One connection | 30% of the time |
| Eight, used in turn | about 5% |
| **Eight, each frame on two of them when the round trip is over 120 ms** | about 1% |
| Parity across the connections | as rarely, with fewer bytes and many more messages; not built |

The second copy costs about 1% of the mesh's CPU, since a query crosses once for each region and is
searched once for each lab. `stripes=1` and `two_copies_from_ms` bring back the first two, and
[journal/performance-0.1.md](performance-0.1.md) has what was measured.

**A trap.** Frames on a trunk overtake each other. A relay used to drop the hits of a lab that it had
already reported. That is sound in order and not out of order: the later reply's list was cut by those
hits, and may arrive alone. Now every reply reports each lab that shaped it, and the simulation
reorders frames.

## What is left

A batch loses coverage if an aggregator dies so late that the second trip no longer fits. Between far
regions that is the last few hundred milliseconds of those in flight. Asking both paths always would
cure it, at twice the work above the leaves.
