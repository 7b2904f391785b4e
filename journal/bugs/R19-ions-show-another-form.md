# R19, K22: A match was saved although its ions showed another form of the peptide

They are what the fixes of [F835](F835-open-searchs-deamidation-passes-for-an-isotope.md) and F881 left, as their developer recorded. An independent tester of files staged them again. What remains is [K21](K21-small-shifts-are-lost.md).

| Id | How it showed | Cause, in `formats/src/identifications/checks.rs` |
|---|---|---|
| K21 | An engine took a deamidation for an isotope peak, and the plain peptide was saved | A precursor may be four isotope steps off, and the unshifted ions were enough |
| K21, R19 | An open search's -2.016 Da, a disulfide, was saved as the reduced peptide | Any number of isotope steps was allowed, also downwards |
| K22, R19 | FragPipe's `K[170]` was saved as an acetyl, although the precursor was a trimethyl's | Only the calculated mass was asked, and the table had none |

## Fix

A difference that the engine states may be one step down, but not two. And `peptide/rivals.rs` holds each match against its forms with a deamidation, a disulfide, or the other of two modifications 0.036 Da apart.
A rival wins if it fits the precursor, and explains three more peaks at 0.008 Da than the match does at 0.02 Da. The match is then left out, or is faulty if its modification is misnamed. We never save the rival, which no engine has scored.

| Lead | Real labels that a rival beats, of 5,191 | Of those, with the motif NG | Hidden deamidations left out, of 103 |
|---|---|---|---|
| 2 | 49 | at least 45 | 69 |
| 3 (chosen) | 40 | at least 38 | 58 |

NG deamidates most readily, so those labels are probably wrong. We cannot prove it, and took the lead that keeps all losses under our limit of 1%. Both rows were measured on the same data, and none was held back.

## Tests

`a_match_whose_ions_show_a_small_shift_is_not_saved`, `most_matches_whose_deamidation_was_not_reported_are_left_out`, the probe `engines_isotope_error_hides_a_deamidation`, and the cases `open-search-disulfide` and `fragpipe-trimethyl-without-calculated-mass`.

## Cost

48 of the 5,191 real matches are left out and listed, where 8 were before. In the worst run it is 23 of 702.
