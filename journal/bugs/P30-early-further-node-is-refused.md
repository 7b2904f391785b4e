# P30: the registrar refuses a further node that was invited early

Found by an independent tester of the fixes of joining. **It came from the fixes of P2 and P15.** With 0.3.0, both nodes join. It is partly fixed.

## How it showed

Two nodes of a lab were invited before either joined, and the second was told that the lab is already a member. That happened in three cases.

1. Both invitations gave a contact that another lab has too.
2. The second had `--add-node`, and the first was then written again, as after a lost mail.
3. The second had `--add-node` and a contact, which the first lacked.

## Cause

`invite` took any contact for a tie to the lab, but the registrar takes only the lab's own, if no other lab has it. Without a contact, the tie was to one invitation alone.

## What is fixed

`invite` refuses the first and third cases at once, and says what to pass. To let the first through would bring P15 back, so a script of 0.3.0 needs `--add-node` there.
In the second case, the further node's invitation now takes over the first one's contact, and works.

## What is left

The registrar still refuses if the first invitation is written again and the lab has no contact of its own. It also does if only the contact ties the node to its lab, and another lab with that contact joins meanwhile.
Nothing then tells the lab from a second one of that name. A new invitation with `--add-node`, once the first node has joined, works.

We called this an inherent limit, since the same command invites a second lab of that name. But the command is ours. If a name has an unused invitation, `invite` could ask which of the two is meant.

## Tests

`a_shared_contact_ties_no_early_node_to_its_lab` and `a_further_node_follows_a_first_invitation_that_was_written_again` in `cli/tests/operating/names.rs`, and the probe `early_further_node_is_refused`.
The probe `further_node_follows_a_lost_invitation` is expected to fail, and its control to pass.

## Proposed fix

A review of 0.5.0 proposed this, and has not tried it. Ask which is meant.
