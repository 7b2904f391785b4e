# What a leaf can and cannot check about a lab

## The problem

A lab is run by someone else, and its spectra never leave it, so nobody can score its hits again. In version 0.1
one lab that returned a score of 1 took every hit of every answer, even with 255 matched peaks and a precursor
of -1. A lab could also dial any aggregator, a regional one too, and send outlines until honest labs went missing.
The only remedy was `revoke-lab`, which is for good.

## What a leaf checks

It has the query, the options and the pin. A reply that fails any check is dropped whole, the link is closed, and
the lab's other nodes are asked. Higher tiers repeat only the first row.

| Check | Why no honest lab fails it |
|---|---|
| The lab, the deposit and the spectrum are those asked about; the score is from the floor to 1; texts are within their limits | It was asked for nothing else |
| The charge is the query's, and the precursor lies in one of its windows | That is what a candidate is |
| There is at least one matched peak, and no more than the query has | Each peak pairs once |
| The score is at most the share of the query's norm in its m strongest peaks, for m matched peaks | Cauchy-Schwarz |
| A spectrum has at most k hits | Before, only the total was bounded |
| The peptide begins with a residue or a bracket, and has no control character | Canonical ProForma does |

These catch a lab that is broken, and a careless liar. **They do not catch a careful one,** who copies the query's
precursor and number of peaks. `Attack::PlausibleHits` in the test bed does just that, and passes all of them.

## What it does not check

| Idea | Why not |
|---|---|
| The peptide's mass against the precursor | Version 0.1 took entries that fail this, so honest labs hold some. A liar would add an unknown modification. |
| The hit against the lab's own bins and ceilings | The liar writes those too. |
| Hits of a retired deposit | A leaf knows how many were retired, and not which. A liar would name another deposit. |
| A repeated entry or peptide; a score below the threshold | Merging drops these anyway. |
| That a USI is harmless | Deposits may hold any text there. So the client disarms formulas when it writes TSV or mzTab. |
| That no hit was withheld | It would need the lab's spectra. |
| Asking for a hit's peaks and scoring them | No lab has to show them, and a liar can send the query back. |

## Its cost

Every hit of every lab is checked, and thin labs send the most hits for their work. So we profiled `bench mesh` with 48 labs
of 100,000 spectra and 10,000 query spectra a second, on a machine of 8 cores, three times each and alternately. The
figures are `perf` samples of 2 ms in the checking function itself, without the sorting of weights that it calls.

| | Samples in a run | For comparison: merging hits, in all tiers |
|---|---|---|
| Windows and weights worked out for each hit (5bf77eb) | 600, 685, 610 | 693, 760, 793 |
| **Once for each spectrum, shared by the leaf's labs** (bcb144c) | 393, 408, 396 | 738, 713, 784 |

The second is 0.5% of all samples of the run, which include filling the labs. We had guessed that the bound on the score would
seldom need the sorted weights. But a chance match of one or two strong peaks is just the case that needs them, and the first
version's profile had about as many samples again in a selection routine that the second's lacks.

## The careful liar

What it cannot hide is that it wins. Gateways count whose hit comes first for each query, and `status` compares a
lab's share of those with its share of the spectra. The rule compares odds, since a plain ratio of ten could never
flag a lab that holds a quarter of the mesh. It also wants a fifth of all first hits, since a small specialist lab
honestly wins many times its share. Answers that lack half the members are not counted. We thought that this kept a
researcher from framing a lab, but `after` and `as_of` empty the other labs and leave them covered: 40 such batches gave an
honest lab 100% of the first hits, with 25% of the spectra. Now no search counts that chooses its labs or deposits in any
way, since leaving out a few large labs would do the same. The price is that a lab which lies only to those is not noticed.
These limits are judgement: we have no real traffic to fit them to.

Nothing is done automatically. A lab that alone holds today's organism looks the same as a liar, and a researcher
could get an honest lab suspended by searching for its peptides. So the administrator decides, and `suspend-lab` can
be undone. Until then a researcher has `exclude_labs`. A lab that lies to few queries is not noticed.

## Floods

| Option | |
|---|---|
| Tie each lab to its two leaves, in the directory or its certificate | It could still flood those two, and they serve the same honest labs. Leaves would also need the directory to admit anyone. |
| Close the link of a lab that sends too much | An honest lab's first outline is up to 27 MB, and a mistake would cost its coverage again at each try. |
| **Price all that a node sends, and stop reading while it is in debt** | The flood backs up into the sender's own socket. A mistake costs only a delay. |

The prices are in `search/leaf/inbound_limit.rs`. The debt belongs to the certificate's name, so dialling again gains nothing.
The limit on long texts is part of it. It used to belong to a connection, so that each new one brought 8 MiB a second more.
It keeps savings of its own, because one balance cannot be as strict as both. With the 16 s that restarts need, a burst of
128 MiB would go up the shared link. With 1 s, an honest lab would wait for 6 s after its first outline.
Frames over 256 KB are decoded on another thread. An honest lab pauses between outlines, which is safe because a leaf
rules nothing out beyond the deposits that an outline speaks for. The one exception nearly became a wrong answer:
after a directory has gone back, a number can mean another deposit, and then the outline must not wait.

An aggregator that another aggregator has dialled accepts no lab. We did not use "it has no parents" as the rule,
because a small mesh may have one tier, and its configuration had to go on working.

A lab may still dial leaves that are not its own. It gets the same limit at each, and only its own asks can go there.

`chaos` now runs one flooding and one lying node all the time, and they excuse nothing. Three runs of 45 s on a machine
of 8 cores (seeds 1 and 2, and seed 3 on the `global` WAN) had no violation, and 99.2%, 99.9% and 97.7% good batches.
`crates/cli/tests/operating/hostile_labs.rs` stages each attack, and `scripts/plant-bugs` shows that those tests fail
without the checks or without the limit.

## Still open

- Several liars on one leaf can together [fill its link](review.md) with long texts.
- Aggregators are trusted. Labs do not sign their replies.
