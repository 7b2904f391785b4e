# P9: cancelling one lab's invitation revoked another lab's node

Found by an independent tester of the operator's tools, at 124c1e1f.

## How it showed

hill ran a `node-1`, and dale had an unused invitation for its own. `revoke-certificate node-1` exited with 0, and shut hill out.
`checks/probes/access/cancelled_invitation_revokes_another_lab.py` shows it.

## Cause

The check for a name with several owners left invitations out, because a guest's certificate names no lab. And the name was the only way to cancel an invitation.

## Fix

An unused invitation belongs to the lab in its record, so the name is refused, with each lab's serial numbers. One that has expired counts too, since the administrator may not know that it has.
`revoke-certificate` also takes an invitation's file. If that has been used, cancelling it would shut nobody out, so the command fails and names the key that it gave.

## Tests

`cancelling_an_invitation_takes_nothing_else`, in `cli/tests/operating/names.rs`.

## Cost

While another lab has an unused invitation of the same name, a node must be revoked by its serial number.
