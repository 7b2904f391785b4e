# A sample's row rests on its own evidence

## The problem

`samples.tsv` of 0.5.0 inferred its protein groups once, from the identified spectra of the whole study. Three more rules looked across files: the rule of two peptides
had to beat every file's decoys, `no_background` counted all files together, and a claim was named by its file, so a copy was a new claim. A trial showed what follows.
One case of a known strain gave that strain to every case of its relative ([US2](bugs/US2-strain-is-detected-by-another-samples-peptides.md)), and a copied part of a run turned 23 detected proteins into 150.
On the other side, `not_detected` meant only that some lab had some form of some peptide.

## Options for the groups

| Option | Outcome |
|---|---|
| Keep the study's groups, and demote a claim that the file cannot tell from a subset | Not built. The sample of strain B would be `detected` alone, and only a candidate beside another. So the other file would still decide |
| Each file has only its own groups as rows | Built first. It was right, but the table was no longer a rectangle. The probe of CL5, which looks a study's group up in each file as a program would, found no row |
| Every file has the study's rows, and one more for each own group that is none of them. Only an own group can be `detected` | Chosen |

Two looks across files went with it. The rule of two peptides now beats only its own file's decoys, which is laxer. `no_background` counts only the file's own peptides, and a background no longer switches it off.
We feared that a small human run would then show yeast, since the study's veto was made for that. The test on real runs still finds none.

## Options for a negative result

A look-up gives each held form, but no charge. A form counts if the file's own confident matches show that it has such forms: each site must be in a state that a quarter of its kind have.
A file with no confident match shows nothing, since a TMT run against a plain library looks just like a blank. We chose `not_searchable` there, as an assay without its positive control is void.
That costs the negative result of a true blank. A reason beside `not_detected` would have kept it, but people act on the state.

The look-up shows the FASTA file's peptides to every lab, so it now takes `--look-up-proteins`. Without it, a protein is searchable only if some spectrum of the run has a hit of it.

## What it cost on real runs

The 2,506 queries of the federation, as their 11 runs, against its 19 libraries. The libraries' 4,637 sequences were shuffled and strung by twelves into proteins. Each cell has 0.5.0, and then the new rules with the look-up.

| FASTA file | `detected` | `candidate` | `not_detected` |
|---|---|---|---|
| All those proteins | 10, the same 10 | 212, 218 | 3,980, 2,813 |
| 100 of them, and the rest as the background | 2, the same 2 | 39, 39 | 1,059, 759 |
| `yeast_conserved.fasta`, which no run has | 0, 0 | 9, 10 | 57, 39 |
| The same, with `human_homologues.fasta` as the background | 0, 0 | 0, 0 | 22, 16 |

No detection was lost or gained, and the same 235 spectra were identified. Three of the 11 runs have no confident match, and their rows are nearly all that `not_detected` lost. No row had `other_forms` or `unfit_spectra`.

The generated studies of [the error rates](../docs/evaluation/error-rates.md#proteins) were run again with the same three seeds. Their ranges of detected rows and of wrong ones stayed as they were,
but for one detection of 7,393. The laxer rule of two peptides gave no wrong row in any of them.
