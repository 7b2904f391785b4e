# K18, K17, K19: Near-isomers are identified, and the q-value alone is too low

Found by the developer who [made variants compete with a match](../relatives-and-variants.md). K18 is what is left of F731, and K19 came with its fix. K17 is what [judging each file](../judging-each-file.md) left of F732. They are open.

## How it shows

A made-up run has 200 peptides that a lab holds, and ten each of three kinds of near-isomer: two residues that are swapped at a distance, AG for Q, and D for N in a peptide of 52 residues.
All 30 are identified as the library's peptide, although each spectrum has every ion that tells the two apart. That is 13% of a list at 1%.

Real runs have far fewer. Of 123 real spectra that were edited from N to D or from Q to E, 1 to 3 passed. With `--fdr 0.002`, [up to 0.57% were wrong](../../docs/evaluation/error-rates.md).

K17: with 25 true matches among 10,000 or 30,000 spectra, 2.5 to 3.1% of the confident ones are wrong in `error_rates --library mislabelled --seed 203 --small-runs --queries 100000`.
We looked at that seed's wrong matches with the highest margins. They are isomers that share the truth's end, such as `VTLEIPLR` for `LSIELPLR`, and `VTTATDLK` for `SLTATDLK`.

K19: of the federation's real queries with a `q_value` of at most 0.01, 8 of 248 are wrong. Release 0.2.0 had 1 of 201. Among the `identified`, 1 of 227 is.

## Cause

A decoy has another precursor, so it does not model an isomer. `identify/src/variant.rs` makes rivals only of one replaced residue, swapped neighbours, and moved methylenes or modifications. It makes none for over 50 residues.
K19 came with the decoys' new shift, whose decoys find fewer near misses. At `--fragment-da 0.5` the rivals also cost 15 of 227 right matches.

## Leads

Each further kind of rival also refuses some right matches, so measure both sides. The limit of 50 bounds a gateway's work on a label that a lab chose. A longer peptide could instead be denied the verdict `confident`.

## Tests

`near_isomers_are_identified.py`, `swab_has_confident_isomers.py` and `q_value_alone_lets_wrong_matches_through.py`. `identification.py` has the edited real spectra, and allows four of them.
