# P16, P17, P19, P20, P22, P23: an invitation revoked the wrong key, or none, or was refused

Found by an independent tester of the fixes of joining. **All but P19 came from the fixes** of [P1](P1-replaced-machine-speaks-for-its-lab.md), [P2](P2-newcomer-becomes-a-member.md), [P9](P9-cancelled-invitation-revokes-another-lab.md) and [P11](P11-new-key-renames-a-node.md), and were never released. P19 is a case that the fix of P1 missed.

| | How it showed | Cause | Fix |
|---|---|---|---|
| P16 | `--node` was forgotten, and the `join` of 0.3.0 on the second node's folder got the healthy first node revoked | A contact, which tells the lab, was taken for leave to shut out one of its machines | Without `--replace`, an invitation ends a key only in the folder that holds that key. 0.3.0 cannot check this, and refuses the format. In a lab of several nodes, `--replace` needs `--node` |
| P17 | The first command was repeated for a second machine, and the only node with the deposits was revoked | The same | The same |
| P19 | With a registrar of 0.3.0, `--replace` revoked nothing, and the old machine answered a blocked researcher | That registrar passes over fields that it does not know | It cannot read such a record, and so refuses the invitation |
| P20 | After the upgrade, unused invitations of 0.3.0 were refused | A record with no purpose was taken for a new lab's | It works as it did, and revokes nothing. It is refused if it gives another contact than the member's |
| P22 | A restored folder denied that a node exists, and advised replacing the healthy one | A forgotten name was taken for a wrong one | A name that was typed is accepted, since that revokes nothing |
| P23 | After a restore, cancelling a used invitation exited with 0, and its user stayed | Only the folder was asked | The directory is asked too |

Our first fix of P16 only changed the format. Its message then advised `--replace`, with which the same slip would have revoked the same node.

## Tests

[bugs.toml](../../checks/probes/bugs.toml) names the probes. In `cli/tests/operating/names.rs`: `without_replace_a_key_ends_only_in_its_own_folder`, `a_new_key_does_not_rename_a_node`,
`an_invitation_that_0_3_0_wrote_is_refused_and_replaces_no_key`, `a_node_that_the_folder_has_forgotten_gets_a_new_key` and `an_invitation_whose_use_the_folder_has_forgotten_is_not_called_cancelled`.
Two tests there, and the probe `rejoining_forgets_a_block`, replaced a machine by the contact alone. They now pass `--replace`.

## Cost

While a node's key is not revoked, a new machine needs `--replace`, and so does a lab that runs 0.3.0. An invitation of 0.3.0 leaves the earlier key live, which is part of [P14](P14-earlier-key-of-a-node-stays-live.md).
