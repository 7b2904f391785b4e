# Easing a quota away, and why refusing gateways leave cores idle

## The problem

After a fault, a heavy load can get 429 for 17 s ([F1240](bugs/F1240-busy-labs-get-no-surge.md)). A quota that passes for a flood's grows quickly only while the labs are nearly idle.

The root is that a flood's first collapse serves next to nothing, so its quota begins at a sixth of the mesh's limit. That looks just like a healed fault, which needs up to 90 times more within 5 s.
News of a delay takes half a second, so whatever is quick enough for the fault overshoots in the flood.

## What was tried

One rule replaced the surge and the labs' busy share. In a calm, every quota is *eased* towards twice what is offered, and after 3.2 s it ends. Late labs make it start over.
*The people* is the worst share of good single spectra beside runs, in `whole_runs.rs`. With the surge it is 100% on seeds 1 to 3.

| Design | Seeds | The people | What else |
|---|---|---|---|
| Along a hyperbola, until the delay is 0.08 over the aim | 1 to 3 | 69% | A lone run gets 39% of the mesh |
| ... until 0.015 over, and it steps back at one late sample | 1, 2 | 94% | Its end is blind. A flood builds a queue of 0.9 s |
| ... with an aim that rises with the share that is admitted | 1 | 84%, against 93% | Programs that wait for their answers offer little, and get the high aim |
| A geometric easing | 1, 2 | 98% | Each chance lull of 1.5 s doubles the load |
| ... that waits 0.8 s near a level at which one has failed, and lasts 3.8 s | 1 to 5 | 99.6% | The last refusal came within 5.9 s in 75 scenes, and within 4.2 s if the load was known before. The tests allow 5 |
| ... that lasts 3.2 s, with four sets of constants | 1 to 4 | 96.5 to 98.3% | The three tests of a load that began with a fault passed all their 48 runs. Of nine tests of a flood, 25 to 30 runs of 36 passed |

None of those four passes every test on seed 1. Which test fails changes with any constant, so a set that passed would be luck, and we stopped looking. **The easing is not kept.**
Its last form is the commit "Try easing a quota away in any calm, in place of its surge", whose constants are a fifth set.
On real processes, the easing of 3.8 s passed both probes `refusals_outlast_*`, `load_that_began_with_a_fault_is_refused_after_it` and `whole_runs_shut_out_single_spectra`, once each.
A promise check of three episodes still had 132 refusals under a light load. Its debug build had two cores, and its labs were late at any load, so it shows little.

The traces showed four smaller faults, which were mended only together with the easing, and so remain:

- A gateway that refuses everything hears no pongs, and takes that for a calm.
- A run's fourth batch is let in as light, and charged as heavy. The quota then pays off a debt for seconds, which also looks like a calm.
- A lone researcher is under their own mean once a second, and so gets a burst.
- The cut refuses people whose work is next to nothing. Sparing it, with the rest, took the scene of [F1033](bugs/F1033-runs-that-begin-together-shut-people-out.md) from 87–92% to 97.8% or more, and to 99% on three seeds of four.

For [F205](bugs/F205-heavy-researcher-refused-after-a-fault.md) we tried lifting a cut that lets less through than was usual. It did not mend the scene, and failed `a_load_under_which_the_queue_only_grew_does_not_pass_for_usual`.

## Why refusing gateways leave cores idle

We traced a gateway among 200 labs of 100,000, on 32 cores of a calm host, with `scripts/thin-labs`. Each cell has two runs of 9 s, on seeds 7700 and 7701. All passed at 450 a second, and no checked answer was wrong.

| The gateway's cut | Good, of 560 a second | Busy | Good, of 800 | Busy |
|---|---|---|---|---|
| As it is | 67, 99% | 68, 82% | 43, 58% | 66, 70% |
| Never under three quarters of what was lately served | 61, 70% | 71, 72% | 53, 62% | 70, 77% |
| ... and with a fixed aim of 0.24 | 49, 73% | 75, 80% | 52, 60% | 83, 81% |

The delay is 0.1 at 67% busy and 0.2 at 82%. From 0.3 it reaches 1 within a second, which is about as long as a gateway lets a burst pass. The queue then takes 1.5 s to drain, and the cut deepens all that time.
It ends at half of the limit, and takes 3 to 5 s to come back. So the idle cores are the aftermath of each collapse. A higher aim fills them, but with late work. Neither change is a clear gain, and neither is kept.
We would next stop the cut from deepening once it lets in less than the labs serve.
