# P2: a newcomer that was invited under a member's name became that member

Found by an independent tester of the operator's tools, at 124c1e1f.

## How it showed

`admin invite smith` and `join` said their usual words, though smith was a running member. The newcomer's first file got number 2, and the lab was `damaged` from then on.
When the newcomer's curator withdrew the unknown deposit 1, the member erased its only copy. `checks/probes/access/second_lab_of_a_name_takes_the_first_over.py` shows it.

## Cause

A new lab, a further node and a new key were one command, which never looked at the members.

## Fix

An invitation has a purpose (`admin/purpose.rs`). A member's name is refused unless something shows that the member is meant, and the registrar checks again when the invitation is used.
[one-name-one-key.md](../one-name-one-key.md) has the options, and what is left.

That second check would refuse a lab whose own `join` was cut short after the lab was added. So the registrar now records the use of the invitation first, and knows the second try by it.
At first `invite` needed the directory. That would have broken inviting before the mesh runs, so a name that the folder does not know is now left to the registrar.

## Tests

`a_newcomer_does_not_get_a_members_name` and `a_further_node_follows_the_first_and_must_know_of_it`, in `cli/tests/operating/names.rs`.

## Cost

A further node needs `--add-node`, unless the command has the member's own contact. A new machine needs `--replace`. So does a new key in place of a live one, unless the contact is as at first. `invite` and the registrar read the check-ins,
and `invite` waits 5 to 8 s for a directory that is down.
