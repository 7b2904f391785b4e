# F1012: A lab's former leaf shows its bins to a blocked researcher

Found by somebody who did not write the healing tree, before its release. No hit was given away.

## How it shows

A lab leaves two drained leaves, blocks its first researcher within 10 s, and then stops. While it is down, it is covered for that researcher wherever it has no precursor, and `unreachable` elsewhere.
`policy block` did name the two leaves and exit with 3.

## Cause

A leaf forgets a lab only once the lab has been elsewhere for 10 s. The regionals had heard of the block, but with every path down they asked a former leaf, which had not.

## Fix

A path on which the lab is down is not used if it knows of a weaker guard than the node's latest. A tier that has not heard at all is still [F435](F435-first-block-while-cut-off.md).

## Tests

`a_child_that_lost_a_lab_before_its_block_is_not_asked_for_it`, and `checks/probes/access/first_block_after_a_move.py`.
