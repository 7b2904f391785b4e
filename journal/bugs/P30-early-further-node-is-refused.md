# P30: the registrar refuses a further node that was invited early

Found by an independent tester of the fixes of joining. **It came from the fixes of P2 and P15.** With 0.3.0, both nodes join. It is open.

## How it showed

Two nodes of a lab were invited before either joined, and the second was told that the lab is already a member. That happened in three cases.

1. Both invitations gave a contact that another lab has too.
2. The second had `--add-node`, and the first was then written again, as after a lost mail.
3. The second had `--add-node` and a contact, which the first lacked.

## Cause

`invite` took any contact for a tie to the lab, but the registrar takes only the lab's own, if no other lab has it. Without a contact, the tie was to one invitation alone.

## Tests

The probe `early_further_node_is_refused` is expected to fail, and its control to pass.
