# AS14: One sound login is refused, and two refusals give the wrong reason

Found in 0.5.0 by a reading of what we depend on.

## How it shows, and why

All are in `admin/src/login/provider.rs`.

- With `[admit]`, UserInfo is asked for listed people too (line 130), and its failure refuses one whose ID token had all that is needed. Ask only when the list does not admit.
- Entra says `authorization_declined` when a person declines (line 105). They are sent to the administrator.
- Entra leaves `groups` out above 200 groups, and sends `_claim_names` (line 139). A member is told that they are "not among those who may log in". Name the cause, and advise `roles`.

## The fix

UserInfo is not asked for somebody whom the folder's list admits. `authorization_declined`, which Microsoft's guide to the device flow lists, is a denial. A member whose groups were left out is told so.

**Cost.** The registrar reads the folder's list once more for a login without the claim.

## Tests

- [`sound_replies_of_a_provider_are_refused`](../../checks/probes/logins/sound_replies_of_a_provider_are_refused.py)
