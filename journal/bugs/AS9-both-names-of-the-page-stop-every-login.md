# AS9: With AD FS, no login begins

Found in 0.5.0 by a reading of what we depend on.

## How it shows, and why

- **The code** has `verification_url` as an alias (`admin/src/login/provider.rs:36`). Serde refuses an object that has a field and its alias.
- **Outside,** AD FS may send both (MS-OAPX, 3.2.5.3.1.2), and does so in a published reply.
- **Harm.** Every login ends with "did not give its device code as specified (200 OK)". No setting helps.

## The fix

The two names are two fields, and either will do. We could not open Microsoft's specification again.

**Cost.** None.

## Tests

- [`both_names_of_the_page_stop_every_login`](../../checks/probes/logins/both_names_of_the_page_stop_every_login.py)
