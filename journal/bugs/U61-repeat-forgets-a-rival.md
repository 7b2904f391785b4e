# U61: A repeated run forgot a rival, and identified what it had ruled out

Found by an independent tester of the clients. [The fix of U43](U43-repeated-identify-swaps-a-labs-matches-away.md) had left it.

## How it showed

One lab had the matches, a second an equal rival of each, and a third was down. `identify --require-complete` identified none of 200. In the repeat the third was back and the second down, and all 200 were identified.

## Cause

A new answer had to cover only the labs of the saved hits, and the checkpoint saves each spectrum's best. The page keeps all hits, so it knew the rivals' labs, but not those of the decoys' matches.

## Fix

Each batch of the checkpoint names the labs that gave any hit, to a spectrum or a decoy. A new answer must cover them all. For a batch without that list, all its covered labs count.
A gateway does not tell the page where a decoy's match is from. So a batch in which a decoy has won is replaced there only by an answer that covers all its labs.

## Cost

More batches keep their earlier answers while labs are missing by turns.

## Tests

The probes `repeat_forgets_a_rival` and `asking_again_forgets_a_decoys_match`, and the last test of `identification/checkpoint.rs`.
