# A quota that surges when the labs are idle

## The problem

A heavy load that began together with a fault passed for a flood, and got 429 for 15 s or more after the fault ([F1030](bugs/F1030-load-that-begins-with-a-fault-passes-for-a-flood.md)).
Five rules that read only the delay had failed. A delay says that the labs are full, but not how far from full they are.

## A direct signal

A leaf already knows when each reply would be back if the lab took no time. So it can add up the time for which a lab owes a reply. We call that share of the time *busy*.
It covers a thin link as well as a want of CPU, costs the labs nothing, and takes no lab's word.

We did not build the other signal, a lab's report of its machine's idle time. It misses thin links and the limits of containers, and 2,000 labs on one machine would never see that machine idle.

**Our main wrong guess was that this share says how much more the labs can bear.** It does for a lab with a machine of its own. But 48 labs that take turns on one core were 2% busy when the core was half full,
3% at two thirds, and 25% at nine tenths. Large labs that had just recovered from a fault were 2% busy too. So the share tells when to try, and when to stop, but more work must still be tried.

## What was tried

All is in simulation. *The last refusal* is the worst of 32 or 40 scenes: large and thin labs, thin links and wants of CPU, and faults of 2 to 15 s. *The people* is the worst share of good single spectra in the six scenes of `whole_runs.rs`.
The seeds differ between rows, so small differences mean nothing.

| Design | Seeds | The last refusal | The people | A lone run's share of the mesh |
|---|---|---|---|---|
| Before | 1 to 3 | 15 s, in eight scenes | 99.8% | 85% |
| Grow by 0.15 a second over the busy share ("Try growing a quota by how idle the labs are") | 1 | Over 7 s, in two tests | 29% | 37% |
| One trial, at 1.4 a second, which is put back if it fails | 1 | 15.9 s | 95% | 45% |
| ... at 0.08 over the busy share | 1 | 4.5 s | 98% | 45% |
| ... that starts slowly, and grows ever faster | 1, 2 | 6.0 s | 84% | 78% |
| ... and fails as soon as the labs are 25% busy | 1, 2 | 5.4 s | 99.9% | 84% |
| ... and ends the quota at eight times its level ("Try a surge that ends the quota...") | 1, 3 | 5.0 s | 96% | 84% |
| ... or at 32 times | 1 to 4 | 5.2 s | 93% | 83% |
| **It never ends the quota, and makes the labs at most 8 points busier in a second** | 1 to 4 | 5.4 s | 99.1% | 83% |

With the last, 158 of 160 scenes had their last refusal within 5.0 s. People who send 100 spectra at a time were 99% good on two seeds of four, as on five of ten before.
On real processes, at 60 batches a second, the last refusal came in the fifth second after the fault. Before the change, a third of the batches were still refused in the twelfth.

What the traces showed:

- **A real flood meets its limit at 1.2 to 2.5 times the quota, and a healed mesh needs up to 90 times.** Hence the slow start and the quick end.
- **One gateway of eight can surge far by itself in a real flood,** since it has an eighth of the load, or less. So no multiple proves that there was no flood.
- **Under one batch a second, no word on the labs reaches a gateway.** It travels with pongs, and those come only with work. So the share fades when nothing is heard.
- **After a collapse the labs are idle because their leaves still shed.** So no surge begins while heavy batches lack a fifth of their labs.
- The marks count from the share that was usual before the quota. Many light researchers keep labs busy too, and no surge would ever begin beside them. That case was reasoned, and not run.

## What is left

- A surge ends 20 points above the usual share. A heavier load gets the rest at the old pace. That is [F1240](bugs/F1240-busy-labs-get-no-surge.md).
- It adds rules, and replaces none. We had hoped to drop the blame on a flood, but a quota must still end on a host whose labs are always busy.
- It does nothing for [F205](bugs/F205-heavy-researcher-refused-after-a-fault.md), whose labs are stopped for most of the time and so look busy, or for [F1033](bugs/F1033-runs-that-begin-together-shut-people-out.md). Both concern the cut for light researchers. The scene of F1033 got worse, from 97.4 to 90.8%.

## The swings of a full mesh

We also tried other gains for that cut, on 48 dense labs and four cores. They served 60 batches a second at 84% busy, with 98% good. Each figure is one run of 16 s.

| Proportional and integral gain | Good batches a second, of 90 | Of 75 |
|---|---|---|
| 1.6 and 0.8, as they are | 48, 56 | 33 |
| 0.8 and 0.4 | 57, 24 | 44 |
| 1.6 and 0.4 | 49 | |
| 0.8 and 0.8 | 41 | |
| 0.5 and 0.3 | 51 | |
| An aim of 0.32 for 0.24, with the first and the second gains | 48, 44 | |

The first pair made us think that half the gains were better. The second showed that the machine's noise is greater than any difference. Half the gains also fail the simulation at ten times the limit, with 0.81 P. So nothing was changed.

## Twenty runs to their end

`checks/probes/overload/whole_runs_end_complete_beside_a_person.py` ran once, on two cores. All twenty runs ended complete, after 107 s, and 1,961 of 1,962 single spectra were good.
