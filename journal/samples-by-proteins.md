# Samples by proteins

## The problem

A researcher with 24 samples wants to know which have the pathogen's proteins. `proteins.tsv` had no samples and no error rate. With only yeast's FASTA file, human runs gave five groups of yeast proteins. And a protein that was not listed could be absent, or unknown to every lab.

## What a q-value is counted over

| Option | |
|---|---|
| Groups, over the whole study | A protein that is true in one sample would be `detected` on one wrong match in another |
| Groups, in each file | No file with under 100 groups reaches 1% |
| **Pairs of a file and a group** | A row is what people report. A file's own decoys still decide which of its matches count |

A winning decoy names a library's peptide, so it falls on a protein as a wrong target does. No reversed FASTA file is needed.

## Decoys alone were not enough

`error_rates --samples` strings a generated library's peptides into about 46,000 proteins, of which most are in no sample. *Depth* is how many of the sample's peptides a true protein has. Each run is one file of 30,000 queries against 2 million spectra.

| Depth | Decoys alone: wrong of detected, seeds 301 and 302 | With the allowance: seeds 302, 303 and 304 |
|---|---|---|
| 4 | 8 of 1,269, and 8 of 1,316 | 0 of 1,111, 1 of 1,052, 0 of 1,087 |
| 12 | 3 of 428, and 7 of 457 | 0 of 408, 405 and 410 |
| 40 | 1 of 140, and **6 of 156** | 0 of 146, 124 and 138 |

Our first trial had only depth 4, and looked fine. But the wrong matches that are left are probably near-isomers, which have no decoys. Their count grows with the peptides, and that of true claims only with the proteins.
So the estimate now adds 0.5% of the confident peptides whose margin reaches the threshold. That is the floor that `identify` already warns of, and was not fitted here. It costs 15% of the detections at depth 4, nearly all of one peptide.
Every confident peptide of the file counts, the host's too. So one peptide seldom detects a pathogen, which is as we want it.

## Small studies

A virus has 10 proteins, and a q-value of 0.01 takes 100 rows. Calling everything a candidate would answer nobody's question. Lending it the host's groups would hide a rate that is higher for the pathogen than for the rest.
So two unique peptides that beat every decoy are `detected` too, the row says by which rule, and its q-value stays what it is. With the same proteins in FASTA files of 300, that rule gave 8,917 detections and no wrong one.

## Without a background

Conserved peptides are right matches, and no decoy sees that they are the host's. So nothing is `detected` if the FASTA file lacks most of the confident peptides and there is no background. Yeast in two human runs then has 6 candidates and no detection, and with 17 human homologues as background it has neither.

## `not_searchable`

It needs a look-up, of one spectrum's budget for each peptide. A protein that any hit is of needs none, and for the others the 8 likeliest peptides go first. A proteome has millions, so a file past the limits of `lookup --fasta` is not looked up, and lists only what was found. We preferred a missing row to a state that nobody has checked.
Each finding is kept as a lab and a count of deposits, and is held against each file's own coverage. One flag for the run would have been wrong after a merge.

## Merging

| Option | |
|---|---|
| Read `psms.tsv` and `psms.pin` back | They are rounded, and lack the spectra without a hit |
| Keep the checkpoint | It lacks the scans, so the merge would need the spectra |
| **One more file, with each assessment and the proteins that the run touches** | About 200 bytes a spectrum. The merge needs nothing else, as on another machine of a pipeline |

The merge calls the same code as a run does from there on. For 24 samples, every file but that one is the same to the byte.

## The budget

A count of today's runs on the researcher's disk would miss other machines, and warn people whom the labs trust. So the labs say what is left. The question travels as a look-up, and is neither charged nor logged.
It costs one round trip before the search, so a run of one batch does not ask. A file's size is estimated from its first 500 spectra, and is counted only if twice that would not fit.

## What a picture showed

In the first report of 24 samples, 24 warnings that a file misses the rate by itself pushed the heat map off the screen. They are now one warning, and other warnings of single files are folded.
