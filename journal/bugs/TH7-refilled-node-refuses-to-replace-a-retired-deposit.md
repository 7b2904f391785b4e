# TH7: A node that lacks a retired deposit's file advises `--replace=N`, and then refuses it

Found by the tester of the fixes of copies.

It takes a retirement, and one node that refills an empty disk.

That node says "these files have spectra of deposit 1 (retired) ... add --replace=1". With the flag it says "nothing shows that deposit 1 was made of these files". Its peer obeys the same command. Nothing is lost, and the second message names `--digest`.

0.5.0 does not ask there at all (TO3).

## Cause

`Judge::named` in `lab/machine/verdict/copies.rs` looks into `comparison.withdrawn` only if the deposit is withdrawn. For a retired one it needs `comparison.held`, which has only files of the log. By the code, a copy whose peaks were picked anew is refused likewise at every node.

## Fix

The kept hashes of a retired deposit prove a replacement, as those of a withdrawn one do. A retired deposit without hashes still needs `--digest`.

## What it cost

Nothing that we know of.

## Tests

- The probe [`refilled_node_refuses_to_replace_a_retired_deposit`](../../checks/probes/removals/refilled_node_refuses_to_replace_a_retired_deposit.py)
- `a_node_that_lacks_a_retired_file_obeys_a_replacement_that_has_its_scans` in `crates/cli/tests/custody/hashes.rs`
