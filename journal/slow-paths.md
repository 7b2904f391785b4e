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
