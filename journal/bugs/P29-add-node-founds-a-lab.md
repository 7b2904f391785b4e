# P29: `--add-node` with a mistyped lab founds a new lab

Found by an independent tester of the fixes of joining. 0.3.0, which has no such flag, does the same. The fix of P15 reopened it.

## How it showed

`invite hil --node hill-2 --add-node --contact X` gave no warning, and the node joined as the new member `hil`. Each node waited for a peer of its own lab, so answers were partial.

## Cause

With a contact, `invite` did not require that the lab had been invited, and wrote an invitation for a new lab.

## Fix

`--add-node` needs a member, or an unused invitation of the lab's first node. It never makes an invitation for a new lab.

## Tests

`a_further_node_founds_no_lab` in `cli/tests/operating/names.rs`, and the probe `add_node_founds_a_lab`.

## Cost

The first node must be invited first.
