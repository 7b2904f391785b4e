# The promise check outgrew its own limit

## The problem

[The check](../checks/promises/README.md) measured the mesh's limit once, and played each episode at a share of it. Its curators then doubled the labs, so 70% became an overload.
An independent tester saw it fail three times with no fault. That explains why parts 1 and 2 failed in [the closing checks of 0.4.0](closing-checks-0.4.md).

All runs below are of 0.4.0, on eight cores of a machine whose load was mostly between 100 and 250. The check asks for ten quiet cores. Each has seed 510732, no fault, and episodes of 30 s at 70%.

| Form | Labs | Limits | Main batches answered at the end |
|---|---|---|---|
| The old one | 12 | 358 | 67% complete in the last calm. It passed here, where the tester had 21% |
| Labs keep their size | 12 | 358 | 49% complete, which fails. A second run had 61% |
| They do, and the limit is measured again | 12 | 358, 236, 236, 178, 67 | All, at the last limit |
| The same | 6 | 1,024 four times, 890 twice | All |

The last three rows also have [replacements](replacements-in-the-promise-check.md), which the first lacks.

## What we guessed wrongly

**We thought that a steady size would do.** Curators withdraw ballast as they add spectra, and the size stayed between 93% and 109%. But the labs' CPU still rose from 2.7 to 3.2 cores at one rate.
A lab's history grows although its spectra do not. A profile showed no single cause. Its largest new parts were the kernel and the formatting of digests, and we take those for 0.4.0's comparison of each replacement with every deposit.
The curators and the fixed streams took about three of the mesh's four cores, so a small drift ate all the slack.

**We first let the limit fall to half of the first one at most.** That failed with no fault, so it repeated the old mistake.

## What we chose

Both. The limit is measured again before each episode at 70% or 90%, downwards only and in steps of 15%. The steady size keeps it true within the episode. An episode at 25% keeps the last limit.

A calm is judged by the limit from before its episode's faults. So that a new measurement hides no lasting harm, it must reach 35% of the first one. That is what the old rule asked: half of the batches, at 70%.
The limit is also measured after the last episode, whose calm may have had a lowered load. The summary lists the limits.

At first each limit was held only against the one before (d36a7c45). A second reader rejected that: three falls could leave 5% of the capacity and pass, and no load after them would show it.
A mesh that its own history slows that much should fail too. So the third row above now fails, with 19%, on fewer cores than the check asks for. The fourth passes with 87%.

The record now says who used the mesh's cores. With 12 labs on these cores, the fixed load alone fills them after 300 s, and `--labs 6` leaves room.

## What still fails

Part 2 ran with its seed of the closing checks, 486007, and 12 labs: 78 faults and 113,018 answers. No hit was wrong, and no calm failed, not even that after `faulty_minority`.
Parts 1, 3 and 4 were not run again. The table also has what the runs without faults, and the short check, showed.

| Violation | Where | Cause |
|---|---|---|
| Four refusals under a light load, and a limit that fell from 175 to 33 | Part 2 | The fixed load had filled the cores, as it does with no fault. The fall still fails the run |
| Four answers 0.1 to 0.4 s late, all at the moment of a power cut | Part 2 | A wrong rule. Linux gives unread bytes the stamp of the connection's end: bytes that we sent 0.5 s before a close bore the time of the close. Such a stamp is no longer judged |
| A frozen gateway answers late | The short check | [F31](bugs/F31-frozen-gateway-answers-late.md), an inherent limit. It is now expected, but only for a request that the gateway held, and by no more than the freeze |
| A node keeps a withdrawn context | Part 2, and with no fault | New: [W110](bugs/W110-discarded-replacement-keeps-a-context.md) |
| A healthy lab is `behind` for 0.05 to 0.3 s | With no fault | By its look K53, after a retirement that is not published. In the three spells that we read, a replacement had just lost a race |
| A replacement gets 503, "another deposit is under way", for up to 2 s | With no fault | 0.4.0 compares it with the file of an earlier race's loser, until that is erased. We read one spell |

So no whole run of 0.4.0 exits with 0, even with no fault: the last three rows need none.

## A run of the mended form

Part 2 ran once with seed 920417, six labs and a debug build, while a whole CI run took up to three of the mesh's four cores. So its limit fell from 606 to 9, the rule failed it, and no verdict that rests on timing counts.
Every planted breach was caught. The one other violation was a run with no reading (REP-1), which had the shape of W225. The mended form has not run on quiet cores.
