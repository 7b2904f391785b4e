# AS2: With Keycloak on LDAP, a newcomer logs in as the leaver whose user name they got

It is open. Found in 0.5.0 by a reading of what we depend on.

## How it shows, and why

- **The code** goes by issuer and subject alone once a name has an owner (`admin/src/login/granting.rs:41`). It passes over a verified address that the sheet lists under another name.
- **Outside,** Keycloak makes the subject from the LDAP user name if it does not import its users (`importUserFromLDAP` in `LDAPStorageProvider`). That breaks the specification wherever user names are given out again.
- **Harm.** A listed newcomer with their own verified address was logged in as the leaver, who is in `trusted`. After the leaver's revocation, the newcomer could not log in at all.
- **Fix.** Refuse a login whose address the sheet gives to another name, and log every change of an owner's address. The guide should ask for imported users. `a_name_follows_the_account_and_never_the_address` requires today's behaviour.

## Tests

[`reused_subject_gets_another_persons_name`](../../checks/probes/logins/reused_subject_gets_another_persons_name.py) is expected to fail.
