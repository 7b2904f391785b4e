# TH1: A node that is sent a withdrawn run with other flags keeps only a part of its hashes, and then takes the other scans

It is open. Found by the tester of the fixes of copies.

It takes one node of three that is down from a deposit until its withdrawal. In the 2 s before it first asks its peers, it is sent the same files with other flags, here without `--keep-unidentified`. With `lost`, a lone node has lost its hashes, and there is no such window.

The files are refused, and the node keeps the hashes of their 20 labelled scans as those of all 200. It never asks its peers, which have them all. The other 180 scans get 409 at the peers and 201 at this node, and have hits again. With `lost`, the questions end in silence, and showing the file with the right flags later mends nothing.

0.5.0 has it too.

## Cause

`Comparer::learn` in `lab/curators/comparing.rs` stores whatever this upload reads, and neither compares it with the record nor asks the peers first. `WithdrawnHashes::keep` never replaces hashes that are there. `spread` gives the part to peers that lack the hashes.

## A sound fix

Ask the peers first. Count shown hashes as the deposit's only if the digest of the entries is the recorded one. Otherwise go on asking, and say that the flags differ. TH9 needs the same check.

## Tests

The probe [`returning_node_learns_a_part_of_a_withdrawn_run`](../../checks/probes/removals/returning_node_learns_a_part_of_a_withdrawn_run.py) is expected to fail, also with `lost`.
