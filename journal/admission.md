# Overload and admission

This is version 0.1. [slow-labs.md](slow-labs.md) tells how the signal and the controller were replaced.

Figures are from 200 labs of 100,000 spectra, in single runs of 15 to 20 s.

## Overload fed itself

After one step beyond its capacity, the baseline stayed at 0% good at loads that it had carried
before. A profile of a collapsed mesh showed three loops, each a cure for one slow node applied to all:

| Loop | Cure (41f202a) |
|---|---|
| Leaves computed ceilings for every unheard lab: a fifth of all CPU. | Ceilings are earned, at 0.2% of the ordinary work. |
| Every quiet node was hedged, which adds to the load. | Hedges are earned, at 5%. Nor is a crowd of late labs hedged (884f1a2). |
| A lab timed an ask from when it read it, so a backlog in its socket never expired. | Frames carry the sender's stopwatch, and the time they waited comes off the budget. |

## Refusing

Nobody knows the capacity. A gateway sees only how long its own batches take, and limits the spectra
that it has in flight. The limit must not exist at all below the peak, since a refusal is not a good
batch.

| Controller | At twice the peak | Why it was dropped |
|---|---|---|
| Cut and creep, one limit for all and one for each (78938cf) | 250 good batches/s of 600 | With a greedy researcher, the others had 93%: other gateways cut too, and crept back for seconds. |
| One limit, steered by the median time of 90% of the labs (8f0dd27) | 55% of the peak | The largest labs missed the deadline while nine in ten looked fine. And its floor of 800 spectra was more than a mesh of 2,000 labs could carry, so it never refused there. |
| The same on 99% of the labs, with floors in batches (1cbdfef) | 236 of 600, swinging every 4 s | It rose fast after each cut, overshot and was halved again. |
| **The same, rising fast only until it has found the capacity once (b767fe3)** | 313 of 600; the peak was about 290 | |

The second row is from a quiet 32-core machine, the others from 16 cores of a busy one. Goodput can pass
the peak because the peak is where 99% are good, with the machine about 80% busy.

A model of one shared queue, kept in `crates/search/tests/admission.rs` at 76c8faa, showed in seconds why the first
two failed the greedy researcher's neighbours. It did not show the swinging, because its queue has no
knee. Only the real mesh did.

## Fairness

A researcher is admitted while *all in flight + 2 x their own* is under the limit, as in a switch's
shared buffer. The heaviest meet it first, and what they cannot use is room for the rest.

Feedback is too late for a flood: it shows in the batches' times a second after it has spoilt
everyone's. So a researcher with 70% of a busy gateway's load is limited at once, and gets more while
batches stay quick. That gateway also aims a little lower, so that no other has cause to refuse. With
one researcher offering twice the peak, the others had 99.2% good.

## What is left

- A hiccup near the peak costs several times its length ([hiccups.md](hiccups.md)).
- A step from idle to twice the capacity spoils about four seconds of batches.
- One saturated machine of labs throttles the whole mesh. That is right if batches must cover every
  lab, and wrong for a researcher who would rather have 98% of them now. Both should be on offer.
- Searches with wide windows count as ordinary ones against the limit, and do not steer it. A surge of
  them ends at its deadline, partial or refused, and is not refused at once.
