# Finding variants with standard searches

## The problem

A researcher in an outbreak asks whether a spectrum is a variant of a peptide that some lab holds. An open search within 250 Da would answer that, but it costs a lab a thousand times
a standard search, and guarded labs decline it. The goal was 160 of 248 planted variants, with at most 2 unrelated matches and 90% of the sites right.

## The design

The client guesses the shift, and a standard search checks the guess. Labs do not change.

1. The FASTA file's tryptic peptides are indexed by the masses on both sides of each bond. One side of every bond lacks the shift, and it weighs as much as a fragment, or as the precursor less a fragment. So one count finds the parents for all shifts at once.
2. The best 40 are weighed bond by bond, at their best site and isotope error. A shift costs less evidence if a usual modification or one changed base explains it.
3. For up to three shifts, the peaks that the guess explains as shifted are moved back, and the spectrum is searched at the parent's own m/z.
4. Each hit is weighed in the same way, with its cosine added. The margin is that evidence less 0.4 of the next sequence's.

An earlier study gave the weights of step 2 and 4. We departed from it in three ways, and did not build its version, so its figures (167 to 171 found) are from other draws and are no controlled comparison.

- It sent every peak twice, as it is and less the shift. The score reads only 50 peaks, so that halves what it sees. We know the guessed site, so we move only the peaks that hold it. The cosine is then on the usual scale.
- It searched a decoy for each guess, and counted q-values. Its own finding was that those must not be promised, since two edits pass for one. We have no decoys, which halves the budget and the time. The FASTA file's other parents serve as rivals instead.
- It asked for two ions with the shift. Of the rightly placed matches of two draws, 20 had just one and 7 had none. Of the unrelated ones above the margin, 5 had none, and not one had just one. So we ask for one, if the shift has an explanation.

## Figures

`cargo run --release --example planted_variants`. The queries are the 2,506 real spectra of the public federation, of which 1,027 have a label. The library has its 16,110 entries and 2 million generated spectra, and the FASTA file has all their 930,000 sequences.
A match is *unrelated* if under half of its residues agree with the label from both ends. Seeds 1 and 2 were used for tuning, and the others were not.

| Rule | Seed | Found | Right site and shift | Unrelated | Confident, with no label |
|---|---|---|---|---|---|
| First try, margin 11 | 1, 2 | 194, 190 | 186, 181 | 1, 2 | 11, 10 |
| Mass errors cost evidence, an unexplained shift needs three ions, margin 12.5 | 1, 2 | 184, 179 | 181, 171 | 1, 0 | 5, 5 |
| The same | 11 to 16 | 182, 175, 177, 181, 193, 183 | 178, 168, 171, 173, 177, 179 | 0, 0, 2, 0, 0, 0 | 5 to 8 |
| The same, real entries only (4,636 sequences) | 21 to 24 | 211, 202, 207, 202 | 205, 193, 206, 199 | 1, 1, 0, 0 | 5 to 7 |
| The same, nothing planted | | 18 real relatives | | 1 | 7 |

The first try is the commit "Find the peptide from which a spectrum differs by one shift". The three changes of the second row were made together, so we cannot say what each gained by itself.
Guessing takes 1.4 to 1.9 ms for a spectrum among 930,000 sequences, and 0.2 to 0.3 ms among 4,636, on a busy machine. It gives 0.8 and 0.3 searches for a spectrum.

## What we got wrong

- Without a cost for mass errors, K to R was called a dimethyl, and an added K a Q.
- Five unlabelled spectra had shifts such as -0.040, 1.083 and 12.114 Da on one or two ions. They look like the library's own peptide under another ion's precursor.
- Nearly all wrong sites are a neighbour that no ion rules out, and the true change is then among the explanations.
- A few "relatives" are near-isomers with several changes, such as ISDEGIAYLVK for LSDEQISVLK. They had margins of 11 to 12.2, which is why the margin rose.

The planted entries keep their intensities, and we move their peaks by the same rule by which the search moves them back. Both flatter the method.

With 20,000 random proteins of a human proteome's size, the command took 670 MB, and 14 s in a debug build, nearly all of it in building the index on one thread. That is the next thing to speed up.

## Tried by somebody who did not write it

Two files gave the candidates of one, and so did a run that was interrupted in the second search and resumed. 450 odd spectra and seven odd FASTA files caused no crash. Lower case, a byte order mark, CRLF and stops changed no count.
A budget that ends in the second search is shown as partial, by the command and in the report. Without `--require-complete` the checkpoint is then deleted, so a second try pays for the first search again.
