# W489: A withdrawal that a power cut had interrupted was listed as done, and stayed searched

Seed 9,401 of the plan with corrections found it, while an unrelated bug was planted. The curator had got no confirmation.

## Cause

The directory had the withdrawn digest among the lab's marks, but not yet the number, and the node's ledger had neither. The node took the digest in during its first read, which leaves whatever the ledger gains meanwhile to a later pass.
Nothing asked for that pass, if the node had been unable to reach the directory for its first 15 s. So the deposit was searched and kept until the lab next changed.

## Fix

A node reads the directory again after any withdrawal that is new to it, as it already did if a peer had brought it.

## Tests

`a_withdrawal_that_only_the_directorys_marks_have_is_finished`.
