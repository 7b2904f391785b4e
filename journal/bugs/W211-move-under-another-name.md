# W211: A move under another name was no handover

An independent tester of [the handover](../a-move-is-a-handover.md) found it.

A lab's only machine was cut off with a gateway. The administrator revoked it, which exited with 3, and invited a new machine with `--add-node`. That one confirmed a withdrawal, and the gateway went on giving the deposit.

The registrar waited for the gateways only if the invitation itself revoked a key. It now also does if the lab has a node that was revoked and has no new key.

The probe `revoked_machine_is_covered_beside_its_successor` failed without the fix.
