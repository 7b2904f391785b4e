# A quota of work in flight

## The problem

Gateways went on refusing for up to 20 s after a fault ([F1240](bugs/F1240-busy-labs-get-no-surge.md)). A gateway began to limit at a delay of 0.24 and then held a stricter one, so a load that was borne before a fault was refused after it.
It could not simply try more, since it limited a rate and heard of a queue half a second late. The [surge](surging-quota.md) and the [easing](easing-a-quota.md) both had to guess from a calm whether there had been a fault or a flood.

## The decision

A quota limits the work in flight, paced over half a second, so too large a one makes a bounded queue. It grows in every calm, ever faster. A load that is let in whole is held to the mark at which limiting begins.
The same quota, with other gains, replaces the gateway's cut for light researchers.

These figures are of its first form, before the rules of the next section.

| In simulation | 0.3.0 | The quota |
|---|---|---|
| 25 tests of floods and recovery, on the unused seeds 11 to 14 | 83 of 100 pass | 97 |
| The last refusal in F1240's scene | 7.6 to 19.9 s | 3.3 to 3.8 s |
| The share of the mesh that is used beside whole runs | 0.75 to 0.87 | 0.77 to 0.91 |

| What lost | Outcome |
|---|---|
| A rate that grows with the calm, also with leaves shedding its probing batches first | 13 of 36 runs passed |
| No limit on the work in flight | 8 of 18, against 16 |
| A quota that ends blindly after 3.2 s of calm | People kept about 90% beside eager runs |
| A floor at a share of the peak that was served | People kept 74 to 99% |

## A light crowd on thin links

The first form had [N9](bugs/N9-light-crowd-gets-partial-answers.md). Over a short way the pace binds, and not the work in flight. The leaf shed the excess and held the delay at its aim of 0.25, which was too near 0.24 to bring the quota down.
Each row is one run on real processes, of 1,225 batches from 10 to 35 s. The simulation has long ways, and three to eight seeds.

| Design | Partial answers | Partial in simulation |
|---|---|---|
| The cut of 0.3.0 | 0 | Not run |
| The first form | 321 | 1 to 2% |
| The quota falls by the share that is shed | Not run | 11 to 25% |
| That, and no haste while a queue stands | 67 | 0 to 3% |
| That fall, and one mark of 0.3 for the leaf | 2 | 2 to 23%, and a test of slow links fails |
| A faster fall | 89 to 123 | Up to 30% |
| Shed work counted as delay | 36 to 109 | Not run |
| An aim that is relative to the delay of idle labs | 45 to 94 | 0 to 18% |
| **The fall, no haste while a queue stands, and an aim of 0.21** | 20 | Under 3% on seed 1 |

Whatever lowers the quota quickly makes a calm, in which haste then overshoots. So the light quota hastens only within 0.12 of the usual delay.
We first measured that from the least delay seen. If that estimate may rise, it takes a flood's queue for idleness. If it may not, a busy host never counts as calm. The mean from before the quota does neither.

## Two more rules, which the new tests forced

- Leaves that wake send a burst, which began a quota at what had been served during the stop. Refusals then lasted over 5 s. Now the level is at least a share of what has just been served.
  With a half for heavy researchers too, people kept only 95% beside runs. So theirs is 0.3, of what exceeds five full batches.
- Stalled labs counted as work that was not served. With 20 of 24 stopped, 92% of a load stayed refused. They are now left out, and nothing is refused.

## The usual batch

The quota's floor, and the margin by which small batches go first, were measured in full batches. So a crowd of small ones was never refused ([N13](bugs/N13-crowd-of-small-batches-is-never-refused.md)), and starved any larger one ([N12](bugs/N12-larger-light-batches-starve.md)).
Both are now measured in the *usual* batch: the size at or over which half of the work of the last 64 batches came. Beside whole runs that is still a full one. In a crowd it is the crowd's own, and no larger batch gives way. Twice that size, up to a full batch, is the measure of the floor and the margin.

| At twice what the links carry, in simulation | In full batches | In usual batches |
|---|---|---|
| Partial or late answers, for batches of 2 at one gateway | 56% | 0.1% |
| The same at eight gateways | 78% | 3.4% |
| The same for batches of 10 at two gateways | 0.1% | 0.2% |
| Good batches of 20 in a crowd of 10, which gets about 48% | 26% | 55% |

We first took the usual size itself as the measure. That also tightened the quota for batches of mixed sizes, and up to 1% of a light load at the limit was refused over five seconds after a fault.
Three other rules lost on paper, and were not run. Without any margin, runs that pass for people would again shut out single spectra. A margin by past use would keep N13. One measured from the mean size would be opened by a few large batches.

With the lower floor, N10's test failed at first. The whole crowd had been refused for ten seconds, and took the room that was meant for whoever had sent a full batch. That exception now applies only after a full batch.
The cost is a sort of 64 numbers for each batch and quota, which we have not timed.

## What it costs

A light crowd on thin links gets some partial answers for about ten seconds, where it was three. In such a crowd, a researcher whose last batch was full can be refused for ten seconds ([N10](bugs/N10-large-batch-shuts-a-researcher-out.md)). Beside twenty real runs, the first form refused 2% of single spectra, and their median wait was 297 ms against 169.
**The constants were searched for on the tests' own seeds.** Nearby values fail the floods with long deadlines, the hundred runs, or the rule of five seconds at 65 batches a second.

The short promise check passed on five shared cores. Among what rests on timing, it still had four spells in which most batches were refused or partial after a recovery. We have not traced those.
