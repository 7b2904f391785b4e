# Look-ups, and following new deposits

**The problem.** "Which labs hold this peptide?" must keep the promises of a search, at 2,000 labs of up to 50 million spectra,
without slowing searches. A lab's index is sorted by precursor, and knows nothing of peptides but their text.

## Finding the spectra in a lab

Only the last option was built. The others were ruled out by argument, and have no figures.

| Option | Why it lost or won |
|---|---|
| Read the precursors within 4 Da of the peptide, at each charge | Our first plan. An unknown modification hides the mass, so those need a whole scan anyway. And release 0.1 took an entry whatever its precursor: its deposits would be counted wrongly, in silence |
| Read every label each time | Exact, but every look-up costs every lab a pass over its index |
| A table from peptides to counts, written with each segment | It costs each deposit, merge and byte of disk, whether or not anybody asks. Counts also depend on the pin, so it needs a row for each deposit |
| **Fingerprints, made when first needed** | Two bytes for each distinct peptide of a block, in memory only. A look-up reads them, and then the labels of the blocks that may hold the peptide. Deposits, starts and searches do not change |

The first look-up after a start reads every peptide once, and later ones do so only for new segments. If that outlasts the deadline, the
lab is missing, and the segments that were done stay done. The hourly scrub does not check the fingerprints.

The goal was under a second, at a full-size lab and at 2,000 labs. These are 40 look-ups in a row at c0b879d, by `scripts/time_lookups.py` (kept at 76c8faa), on an
otherwise idle guarded mesh on one machine of 8 cores, with the `global` WAN. Each mesh was run once, and every answer was complete.

| Mesh | The first | Median of the rest | Longest of the rest |
|---|---|---|---|
| One lab of 20 million | 205 ms | 106 ms | 108 ms |
| One lab of 50 million | 302 ms | 89 ms | 93 ms |
| 2,000 labs of 5,000 | 529 ms | 475 ms | 530 ms |

We have not timed them under load, or at 2,000 full-size labs.

## Carrying it

A look-up is a batch with one empty query entry and the peptide among its parameters. Pins, leases, hedging, coverage, the access list,
the budget and the lab's log therefore needed no second version. What had to be switched off is all that covers a lab without
hearing it: bins and ceilings. An empty query has a ceiling of 0, which would have covered a stalled lab with a count of none.
Counts travel in the reply that covers their lab, so they are merged whole or not at all, as hits are. The seeded simulation checks
them against a plain count under 2,000 schedules of faults, and fails if ceilings are switched on again.

Look-ups are treated as costly searches. That gives them a bounded share of each gateway, and a lab's threads of low priority.

## `follow`

Judging only the hits of new deposits would be wrong: a near-isomer looks confident when its better rival lies in an old deposit.
So `follow` keeps each spectrum's and decoy's best ten, and merges the new hits in, which gives the result of one search of
everything. If a kept hit is withdrawn, what it hid is unknown, and the batch starts again.

A match is a spectrum and a peptide. We considered one for each lab too, but a standard search shows only a peptide's best lab,
so two labs that deposit in the same round would have been reported as one.

A lab that blocks anybody is asked for every batch, and would have charged each round of `follow` even with no new deposit. Its leaf now
sends it no spectra when the pin spans no deposit.
