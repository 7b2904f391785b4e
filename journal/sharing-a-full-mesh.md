# People beside whole runs: a quota in place of a share

## The problem

Beside twenty whole runs, 0.2.0 gave only 46% of single spectra a complete answer ([F950](bugs/F950-whole-runs-shut-out-single-spectra.md)). The client was about to become far more eager, so the cure had to hold against any program.

We first put the scene into the simulation (`whole_runs.rs`): 48 labs on one core, which searches about 25 full batches a second, behind eight gateways on the global network.
*Polite* runs keep 4 batches in flight, and pause for 1.5 s after a refusal. *Eager* ones keep 32, and pause for 0.2 s. It is harsher than the probe, since a far batch has only about 350 ms to spare.

## What was tried

Each cell is the share of single spectra that was good, when the runs' deadline is 1 s and when it is 5 s, on seed 1.

| Design, and the subject of its commit | 20 polite runs | 20 eager runs | Of the mesh used, eager |
|---|---|---|---|
| 0.2.0 ("Simulate whole runs beside people, and congested lines") | 38, 36% | 45, 9% | 86, 22% |
| A memory of 10 s, and a wide gap between light and heavy ("Try sharing by weights alone") | 97, 93% | 68, 75% | 28, 50% |
| A quota that grows ever faster in a calm ("Try a quota for heavy researchers that grows ever faster") | 91, 91% | 95, 100% | 82, 80% |
| A quota that ends after 3.8 s of calm ("Try a quota that ends after any calm") | 99, 97% | 97, 100% | 83, 86% |
| **A quota that outlasts a calm if the load caused it** | 100, 100% | 100, 100% | 78, 82% |

On real processes, with the new client, the probe then had 427 good single spectra of 427.

**A share cannot hold against any program.** A cut lets in a share of what is offered. To find out whether it is still needed it must let in more, and in the end everything. With runs that offer a hundred times
the limit, each such trial cost the people a second or two. A quota is an amount, so trying a fifth more is a fifth more.

**Where to begin was the second problem.** A controller that starts from the offered load needs six seconds to come down by a factor of a hundred. The quota starts from the work that the labs have just served, which the gateway reads from its own answers.

**When to end was the third, and took most of the time.** A quota that works makes the mesh calm, and so does the end of a fault. We could not tell them apart afterwards. So it is decided at the start: if over twice as much is offered as was calmly served before, the load is to blame.
A quota that is needed again just after it ended is blamed on the load too.

## Wrong guesses

- **"The second collapse comes of growing too fast."** We tuned the growth for three rounds. A trace then showed that the leaves' own cuts, begun in the first collapse, were shedding what the quota let in. The mesh looked idle until those cuts were lifted.
  The quota now grows only while most of it is really served.
- **"Charge a batch by its guess, and correct it upward."** With mixed sizes that charged a third too much, so the quota always began far under the limit.
- **"Only `overloaded` and `deadline` mean that work was not done."** In a hard collapse the labs pass for stalled, and the quota began at ten times the limit.
- **"Leaves should turn heavy work away behind a shorter queue."** At 0.35 in place of 0.75, 10 of 18 runs passed against 8. That is too little for one more rule.
- **"A higher aim uses the mesh better."** From 0.06 to 0.15 the mesh stayed about 80% used, and only the people's losses grew.

## What the older tests caught

Three of them failed with the quota, and none was changed.

- A retry for three slow labs made its researcher heavy. A batch now counts by the share of the labs that it asks, down to a sixteenth.
- A run on a thin link was shed for longer after a surge. Its window, idle for seconds, still believed the surge's speed. It now forgets that.
- Asking one slow lab by name got others refused, on 14 seeds of 20. It had on 5 before. For 2 s after a batch, the other labs counted neither as asked nor as idle, so the slow one passed for the mesh. It now fails on 2.

## Tried by somebody who did not write it

The first two costs below are now the open bugs [F1030](bugs/F1030-load-that-begins-with-a-fault-passes-for-a-flood.md) and [F1033](bugs/F1033-runs-that-begin-together-shut-people-out.md). Five rules against the first all failed older tests.
A lone run that has filled the mesh has 86% of it or more again after 13 s, but not with a long deadline ([F1031](bugs/F1031-lone-eager-run-wastes-the-mesh.md)).

## What it costs

- **A heavy load that begins together with a fault is taken for a flood,** unless the labs serve nothing at all. Its quota then grows by a fifth a second from 3.2 s after the fault, and twice as fast from 9.6 s on. In 0.2.0 it was whole after about 4 s.
  A load that began a second before the fault is whole after 4 s, as before.
- **The first seconds are not protected.** Nothing is refused until the mesh is full, and each run passes for a person during its first three batches. A hundred runs that begin at once keep the simulated mesh full for 13 s, and for up to 19 s with long deadlines.
  The new tests first began to count after 8 s. Two of them failed in their first second, and all now begin once the runs' first three batches could have been searched, and 8 s more.
- People who send 100 spectra at a time are 99% good on only 5 seeds of 10. In the runs that we read, the others had 95 to 98%.
- A crowd whose members each send over 60 spectra a second is now heavy, and is held to a shorter queue than a light one.
