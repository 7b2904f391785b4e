# P15, P18, P21, P24: invitations that were written early joined the wrong lab, or none

Found by an independent tester of the fixes of joining. P15 and P18 are in 0.3.0 too, and the fixes of [P2](P2-newcomer-becomes-a-member.md) and [P1](P1-replaced-machine-speaks-for-its-lab.md) missed them. **P21 and P24 came from those fixes**, and were never released.

## How they showed

| | | Probe |
|---|---|---|
| P15 | Two labs were invited under one name before either joined. The later one's further nodes became nodes of the first, and its curator erased the first's only copy of a file | `further_nodes_of_a_newcomer_become_a_member` |
| P18 | A second node whose invitation was older than the lab joined with no peer. A block that it confirmed did not hold | `early_invitation_makes_a_second_lone_node` |
| P21 | `invite hill --node hill-2`, as in the guide of 0.3.0, wrote an invitation that the registrar then refused | `second_node_by_the_old_guide_cannot_join` |
| P24 | `join` asked for a peer though the only other node had been revoked, as it had advised | `advice_for_a_lost_node_never_works` |

## Cause

An invitation fixed, when it was written, what only the registrar can know when it is used: which lab has the name, and how many nodes that lab has.

## Fix

- An early invitation for a further node is tied to the first node's invitation, or to the contact (`admin/early_invitations.rs`). If neither tells which lab is meant, `invite` refuses.
- `join` tells the registrar how many peers it lists, and the registrar compares that with the lab's live nodes (`peer_count.rs`). The count is a line before the PEM text, so it needs no level.
- P21's command is refused at once, and the message names `--add-node`. We weighed letting it work. But it is word for word the command for a second lab of that name which gives no contact, so that would bring P15 back.
- The tester also suspected that a join which was cut short skipped the check of the lab when it was repeated. It did. The registrar now notes the key before it adds the lab, and skips the check only if that key is noted, or if it knows no key of that lab.

## Tests

In `cli/tests/operating/names.rs`: `a_newcomers_further_nodes_do_not_join_the_member`, `peers_are_counted_when_an_invitation_is_used`, `a_second_invitation_that_could_not_be_used_is_not_written`,
`a_revoked_node_need_not_be_a_peer` and `a_join_that_was_cut_short_does_not_end_in_another_lab`.

## Cost

A script of 0.3.0 that invites a further node with no `--contact` needs `--add-node`. `invite` reads the record of every earlier invitation; that was not timed.
