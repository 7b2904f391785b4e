# The generator: hard enough to be worth measuring on

**Problem.** Every speed figure in this project is measured on generated spectra. Uniform peaks would flatter every
index: unrelated real spectra share a peak 97% of the time, and real precursors crowd into narrow mass-defect clusters.

**Choice: simulate the chemistry, then fit.** We did not resample real spectra: a few thousand cannot stand for
billions, and they may not be shipped. Sequences are drawn residue by residue until they reach a mass drawn from the real
precursor quantiles, so the clustering comes from the residue masses and was never fitted. It gave 2,166 candidates per
query in a lab of 20 million on the first run, and the commonest fragments above 150 m/z (201.12, 215.14) at the real
rates, 31% and 20% against 32% and 19%.

**What the first guess got wrong.** Its spectra were too clean.

| Figure (median) | Real | First version (c897058) | Fitted |
|---|---|---|---|
| b and y share of raw intensity | 0.29 | 0.39 | 0.33 |
| Squared norm in the top 10 peaks | 0.539 | 0.583 | 0.542 |
| Replicates under one set-up | 0.90 | 0.96 | 0.89 |
| Replicates from two labs | 0.69 | 0.71 | 0.67 |
| Strangers in 1.5 m/z | 0.094 | 0.091 | 0.104 |

Tight replicates would have favoured a kernel that bounds a peptide's spectra as a group. The cure was more company in
the isolation window, varying from scan to scan. The strangers' tail stayed too light (`docs/design/generator.md`).

**Random access, not a stream.** A precursor costs about 150 ns and an entry about 9 us (rough: a busy machine). So an oracle
sweeps a lab's precursors and builds only the candidates, and needs no copy of the lab.

**Our own random numbers and `exp`.** A dependency's generator may change between versions, and `exp` differs between
platforms. Either would silently change the workload between two commits being compared.

**A bug that a test found.** Emitting only prepared peaks rounds m/z to 0.001, which now and then moved a peak from just
outside the precursor's 1.5 m/z to just inside, where a second preparation dropped it. Such a peak keeps its digits.
