# P29: `--add-node` with a mistyped lab founds a new lab

Found by an independent tester of the fixes of joining. 0.3.0, which has no such flag, does the same. The fix of P15 reopened it. It is open.

## How it showed

`invite hil --node hill-2 --add-node --contact X` gave no warning, and the node joined as the new member `hil`. Each node waited for a peer of its own lab, so answers were partial.

## Cause

With a contact, `invite` did not require that the lab had been invited, and wrote an invitation for a new lab.

## Tests

The probe `add_node_founds_a_lab` is expected to fail, and its control to pass.
