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
| **Fingerprints, made when first needed** | At first, two bytes for each distinct peptide of a block, in memory only. A look-up reads them, and then the labels of the blocks that may hold the peptide. Deposits, starts and searches do not change |

The first look-up after a start reads every peptide once, and later ones do so only for new segments. If that outlasts the deadline, the
lab is missing, and the segments that were done stay done. The hourly scrub does not check the fingerprints.

The goal was under a second, at a full-size lab and at 2,000 labs. These are 40 look-ups in a row at c0b879d, by `scripts/time_lookups.py` (as it was at 76c8faa), on an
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

## Every form of 2,000 sequences

**The problem.** People ask for proteins, and labs hold peptides with modifications. A plain digest of albumin found 26 of the 65 peptides that labs held, and at one peptide a look-up Python managed 44 a second.

**In the index.** The fingerprints above had 16 bits and pointed to a block of up to 4,096 spectra. With 2,000 sequences, 3% of all peptides would match by chance, and so nearly every block would be read.
They are now a hash table for each segment, keyed by the residues with I as L. A word has 32 bits, of which the low ones name one row or one group of replicates. The same table serves a look-up of one peptide.
We ruled out the others by argument: a scan of longer fingerprints makes one sequence cost as much as 2,000, and a table for the whole lab must be rebuilt at each deposit.

| One guarded lab of 20 million, `--profile quick`, on a machine with a load of 70 | The lab's processor time |
|---|---|
| 2,000 searches of real spectra, in three runs | 26, 24 and 18 ms |
| 2,000 sequences that it holds, in two runs of 20 | 9.5 and 9.4 ms |
| 2,000 that it lacks | 3.8 and 4.9 ms |
| The first look-up after a start, which makes the tables | 283 ms. It took 6.2 s, since look-ups run at low priority and the machine was overloaded |

The tables added 16 MB to 3.5 GB, which is 0.8 bytes a spectrum. At most they take 4.5, if no spectrum has a replicate. `scripts/time_lookups.py` makes these figures.
Among 400 labs of 5,000 with the `global` WAN and no other load on the mesh, 2,000 sequences with 9,000 forms took 417 ms in the median and 571 ms at most, and all 41 answers were complete.
The goal is 2 s among 2,000 labs of 20,000 at half their peak. [It is met with a deadline of 5 s, and most large answers are refused with the default of 1 s](cost-of-fixes.md#look-ups-of-2000-sequences-and-status-at-half-the-peak).

**On the wire.** Labs get a key of 64 bits for each sequence, and not its letters. That bounds a request at 20 KB, and spares 2,000 labs the hashing. A key hides nothing, since a lab can hash what it guesses.
The gateway compares the residues of each form that comes back, so two sequences with one key cannot give a wrong answer. Forms travel inside a lab's count, as bytes. So a hedge's twin or an extended pin
replaces both together, and the bytes of a search have not changed. The leaf checks that they are distinct, were asked for and add up to the count.

Nothing like `k` bounds such an answer. A lab may send 1 MiB, and is missing beyond that. A gateway keeps 16 MiB, and answers 413 beyond that, after which our clients halve the batch and pay for it again.
We chose 413 over naming the later labs as missing, which would have been exact too but would have told nobody what to do.

**A bare peptide.** `?peptide=LVNELTEFAK` had to keep its count for the programs of 0.2.0, and had to stop denying `YIC[Carbamidomethyl]ENQDSISSK`. So the gateway asks for the sequence, and returns the rest as `other_forms`.
The command, Python and the page then needed no rule of their own.

## Proteins

The digest and the background's marks are written once, in `identify/digest.rs`. The command calls it, and Python and the page reach it through `POST /v1/digest`, as they reach q-values.
A peptide counts as the background's if its residues occur anywhere there, since labs also hold peptides that trypsin did not make.

The 19 real libraries hold 16 sequences of bovine albumin, by a plain search of their text.

| Digest of albumin and a piece of 61 residues | Sequences asked for | Found | Spectra, of 87 |
|---|---|---|---|
| Tryptic, with two missed cleavages | 242 | 13 | 77 |
| Semi-tryptic | 2,973 | 16 | 87 |

We had guessed that the tryptic digest would lack only the ends of mature proteins. It also lacked one of five labs. It is the default all the same, because `follow` pays for the whole list at each new deposit, and
the semi-tryptic list of a coronavirus would use a day's budget in about 16 deposits. The command names `--semi-tryptic` under every table. Finding any part of a protein, whatever its ends, would need another index.

Tried by somebody who did not write it: six guarded labs were given real libraries, and deposits were added and withdrawn, while labs and aggregators were killed or paused 21 times in 55 s.
The 1,337 answers, 384 of them partial, had 891,345 sequences, and each equalled a brute-force count of the files at its coverage. The budget was charged to the sequence, and a blocking lab told nothing.
Costly digests and odd FASTA files showed F860 to F862. A header with U+FFFF still makes a picture that is not well-formed XML.

## `follow`

Judging only the hits of new deposits would be wrong: a near-isomer looks confident when its better rival lies in an old deposit.
So `follow` keeps each spectrum's and decoy's best ten, and merges the new hits in, which gives the result of one search of
everything. If a kept hit is withdrawn, what it hid is unknown, and the batch starts again.

A match is a spectrum and a peptide. We considered one for each lab too, but a standard search shows only a peptide's best lab,
so two labs that deposit in the same round would have been reported as one.

A lab that blocks anybody is asked for every batch, and would have charged each round of `follow` even with no new deposit. Its leaf now
sends it no spectra when the pin spans no deposit.
