# Relatives, variants, and runs with few true matches

**The problem.** [The first method](identification.md) was chosen on human and generated spectra. A new real run had a little bovine albumin. Three of its
peptides differ from the human ones by a methylene, which was the decoys' shift, so 35 decoys won with a confident margin. Beside 6 million generated spectra,
nothing was identified. Editing real spectra then showed a second fault: 60 of 123 that had D for N or E for Q were confident as the unedited peptide.

## The decoys

An earlier study compared these in a prototype. Each cell has the right and the wrong identifications among labelled spectra. Ballast is 6 million generated spectra.

| Method | The albumin run | With ballast | 19 real labs | With ballast |
|---|---|---|---|---|
| A methylene | 100 / 0 | 0 / 0 | 200 / 6 | 194 / 6 |
| Each decoy peptide counts once | 100 / 0 | 0 / 0 | 200 / 6 | 194 / 6 |
| A decoy is set aside if a relative fits better | 100 / 0 | 0 / 0 | 227 / 6 | 220 / 6 |
| C4H6 alone | 181 / 10 | 172 / 2 | 227 / 6 | 220 / 6 |
| **C4H6, decoys' margins times 1.2, and variants** | 179 / 2 | 170 / 1 | 226 / 1 | 213 / 1 |

Of 20,000 mouse peptides that humans lack, 859 have a human relative at +14.016, and 3 at +54.047. The new shift alone doubled the true error at a q-value of 0.01, from 1.0% to 2.1%,
because its decoys find fewer near misses. The factor of 1.2 alone took the modelled 40 billion from 3.2% back to 1.1%.

The factor is in `Winner.margin`, and not in the PIN. There a decoy would have had a margin above its evidence, which no target can have, and a rescorer would learn that.
The reader of our PIN applies the factor itself.

## Variants

The prototype tried +0.984 on N, Q, R and carbamidomethyl C, moved methylenes, and swapped neighbours. A list of four residues seemed too narrow, so we edited the same spectra
with ten other substitutions that come near an isotope step, such as V to T, P to V and E to M. 25 to 35 of 187 passed with 0.2.0. The rule is now general: every replacement of one residue
that fits the precursor on some isotope peak. It covers a heavy wild type against a deamidated entry too. We added modifications on another residue.

| Lead that a replacement needs | Of 187 other mutants, confident as another peptide (five seeds each) | Right matches refused, 19 labs |
|---|---|---|
| No variants | 27, 28, 32, 35, 27 | 0 |
| 1 ion for a deamidation, else 2 | 3, 5, 4, 5, 1 | 1 |
| **1 ion if it lowers the isotope error, else 2** | 0, 3, 2, 1, 0 (new seeds) | 1 |

The last is one rule where the other had a special case, and we chose it after seeing the middle row.

**A wrong guess.** For a heavy wild type against a deamidated entry, we first gave each peak to the nearer ion after calibrating. The two are 0.019 Da apart, but half of the calibrating
peaks are those very peaks, so the test failed. Now a peak counts for the variant if the variant's own light ion is there too.

**Not done.** Residues that swap at a distance, Q for AG and N for GG are not tried. Peptides of over 50 residues are not challenged, because a lab chooses the label and a gateway weighs it just before its deadline.

## Runs with few true matches

Ten decoys for each spectrum would allow a q-value from ten matches. The study found that they still see only half of the error (12% where it was 23%), and they would cost eleven spectra of a budget where we
spend two. So we kept one decoy, and show the highest q-value among the confident matches. It needs no new field in the API, so the command, Python and the page all get the same number.
[The evaluation](../docs/evaluation/error-rates.md#runs-with-few-true-matches) holds it against the truth. The name `confident` stays, since programs read that column.

We expected our estimate to be too low as well, and wrote the warning so. On average it was too high (15 to 17% for a true 7 to 14%), since each decoy counts twice and one is added.
The warning stays, because lists that passed at 5% were up to 7.9% wrong.

## What it gained, and what it cost

Both releases ran on the same real spectra. The generated ones are of other seeds.

| | 0.2.0 | Now |
|---|---|---|
| The albumin run: right / wrong | 100 / 0 | 178 / 2 |
| 19 real labs, without five doubtful labels | 200 / 1 | 226 / 1 |
| 6,497 queries with only annotated peaks, not used to choose anything | 4,424 / 11 | 4,424 / 5 |
| 2 million generated: wrong among the identified | 0.41–0.68% | 0.27–0.38% |
| The same, at a q-value of 0.01 alone | 1.2–2.0% | 0.7–1.0% |
| 19 real labs, at a q-value of 0.01 alone | 200 / 1 | 240 / 8 |
| Confident and right with `--fragment-da 0.5` | 227 | 212 |

The last two rows are worse. The old decoys were too pessimistic on that set, and at 0.5 Da noise supports a variant more often. We had no labelled run from an ion trap to set other leads by.

## The model of 40 billion spectra

This was checked with the first decoys. With 1,000 spectra for each peptide in place of 200, one seed's 10,000 queries gave 2,792 identified and 15 wrong, against 2,766 and 15. Set to 2 million
spectra, the model gave 3,909 and 14 where scoring everything gave 3,629 and 15. It probably overstates the yield because it spreads the spectra over all organisms and instruments.

## mzTab

The file could have kept the confident matches and stated no rate. But other tools take every row of an mzTab for an identification, so it holds only those. For a modification of unknown mass, the standard allows neither
a general term nor leaving it out. We take the mass from the library's precursor if it is the only unknown, and else write `null` for the whole cell.
