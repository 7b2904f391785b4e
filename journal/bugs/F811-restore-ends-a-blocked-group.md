# F811: after a restore, a new token took its owner out of a blocked group

## How it showed

A lab blocked the group `industry`. A member's token was replaced, and the directory went back to before that. `add-researcher --replace` then gave a token that got the lab's hits, and nothing said so. It was never released.

## Cause

The gateways gave back the end of the first token, so its owner looked revoked, and a revoked researcher comes back with no groups. We had taken that for the side that gives less. But a group can be what keeps somebody out.

## Fix

Replacing a token records that it was only replaced, and gateways give that back too. A real revocation still ends each membership by a record of its own.

## Tests

`a_restore_ends_the_groups_of_a_replaced_token_only_if_its_owner_was_revoked`.

Tried by somebody who did not write it: the scene above, with processes. The owner of the third token was still in the group, and the lab declined their search.
