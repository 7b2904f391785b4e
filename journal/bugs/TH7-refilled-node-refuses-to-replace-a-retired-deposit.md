# TH7: A node that lacks a retired deposit's file advises `--replace=N`, and then refuses it

It is open. Found by the tester of the fixes of copies.

It takes a retirement, and one node that refills an empty disk.

That node says "these files have spectra of deposit 1 (retired) ... add --replace=1". With the flag it says "nothing shows that deposit 1 was made of these files". Its peer obeys the same command. Nothing is lost, and the second message names `--digest`.

0.5.0 does not ask there at all (TO3).

## Cause

`Judge::named` in `lab/machine/verdict/copies.rs` looks into `comparison.withdrawn` only if the deposit is withdrawn. For a retired one it needs `comparison.held`, which has only files of the log. By the code, a copy whose peaks were picked anew is refused likewise at every node.

## A sound fix

Take the branch of withdrawn deposits for retired ones too.

## Tests

The probe [`refilled_node_refuses_to_replace_a_retired_deposit`](../../checks/probes/removals/refilled_node_refuses_to_replace_a_retired_deposit.py) is expected to fail.
