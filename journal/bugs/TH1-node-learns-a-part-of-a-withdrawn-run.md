# TH1: A node that is sent a withdrawn run with other flags keeps only a part of its hashes, and then takes the other scans

Found by the tester of the fixes of copies.

It takes one node of three that is down from a deposit until its withdrawal. In the 2 s before it first asks its peers, it is sent the same files with other flags, here without `--keep-unidentified`. With `lost`, a lone node has lost its hashes, and there is no such window.

The files are refused, and the node keeps the hashes of their 20 labelled scans as those of all 200. It never asks its peers, which have them all. The other 180 scans get 409 at the peers and 201 at this node, and have hits again. With `lost`, the questions end in silence, and showing the file with the right flags later mends nothing.

0.5.0 has it too.

## Cause

`Comparer::learn` in `lab/curators/comparing.rs` stores whatever this upload reads, and neither compares it with the record nor asks the peers first. `WithdrawnHashes::keep` never replaces hashes that are there. `spread` gives the part to peers that lack the hashes.

## Fix

The lab learns from a shown file only if it gives the recorded entries, by the proof that restores a lost deposit. Otherwise it refuses the file as before, and goes on asking its peers and its curator. A deposit with an earlier revision of the readers may have been converted otherwise, so there it is enough that the file gives as many spectra.

## What it cost

A shown file is read twice. The refusal does not say that nothing was learnt, but the next upload is asked again.

## Tests

- The probe [`returning_node_learns_a_part_of_a_withdrawn_run`](../../checks/probes/removals/returning_node_learns_a_part_of_a_withdrawn_run.py), also with `lost`
- `a_lab_learns_nothing_from_a_withdrawn_file_whose_flags_leave_scans_out` in `crates/cli/tests/custody/hashes.rs`
