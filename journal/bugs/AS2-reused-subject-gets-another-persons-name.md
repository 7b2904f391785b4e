# AS2: With Keycloak on LDAP, a newcomer logs in as the leaver whose user name they got

Found in 0.5.0 by a reading of what we depend on.

## How it shows, and why

- **The code** goes by issuer and subject alone once a name has an owner (`admin/src/login/granting.rs:41`). It passes over a verified address that the sheet lists under another name.
- **Outside,** Keycloak makes the subject from the LDAP user name if it does not import its users (`importUserFromLDAP` in `LDAPStorageProvider`). That breaks the specification wherever user names are given out again.
- **Harm.** A listed newcomer with their own verified address was logged in as the leaver, who is in `trusted`. After the leaver's revocation, the newcomer could not log in at all.

## The fix

A login is refused if its account has one name and its address is listed under another. A subject of Keycloak's form `f:ID:USER` counts only with the address that its name is known by, so a newcomer who is not listed yet is refused too. `admin unbind-account` frees the subject, and the registrar logs each login's address. If the user name and the address are both given out again, nothing in the provider's word tells the two apart.

**Cost.** Such a Keycloak user whose address changes is refused until the sheet has the new one.

## Tests

- [`reused_subject_gets_another_persons_name`](../../checks/probes/logins/reused_subject_gets_another_persons_name.py)
- `an_account_that_may_be_of_two_people_gets_no_name` in `crates/admin/src/login/granting.rs`
