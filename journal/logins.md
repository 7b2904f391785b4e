# Logging in

## The problem

With 3,000 researchers, the administrator sent 3,000 secrets by hand. [The guide](../docs/guide/login.md) has what replaces that.

## Who runs the device flow

| | The researcher's command, which hands in the ID token | The registrar (chosen) |
|---|---|---|
| Replay | The device flow has no nonce, so used tokens must be remembered, also across restarts | There is nothing to hand in |
| The client's secret | Every researcher has it | It stays in the folder |
| Claims from UserInfo | The access token must be handed in too | The registrar has it |
| Strangers | Cost a signature check | Can make the registrar call the provider, so attempts are bounded, and each is polled at the provider's interval |

UserInfo is not optional: `oidc-provider` leaves `email` out of the ID token, as the specification allows.

## The directory is unchanged

A login is the admission of a sheet with one row. That never lifts a revocation, and fails if the researcher has changed since the cursor that the registrar read first.
The owner of a name is written as a taken name with a space in it, as losses are. So logins need no level, and keepers give owners back after a restore. The folder has a second copy, for a directory on empty disks.
If two histories have given one name to two accounts, both are refused.

Matching a claim against the names in the directory would have needed no list. But whoever is called `ada` at the provider would then become the `ada` whom labs trust.

Two holes showed in the design, and the restore test has both. A listed person who is revoked before their first login could have come back by a claim, under their address, so a revocation takes that name too.
And after a restore the directory does not list those who have logged in since the backup, so `--sync` reads the folder's list as well.

## A new token at each login

Extending the old token would leave one record and not three, and would spare a second machine. But a stolen token would then live for as long as its owner logs in.
The records of tokens that have expired could be dropped, which would need a level. Each login also reads all of the directory's changes, as a starting gateway does. Neither has been measured at 3,000 people.

## Signatures

`jsonwebtoken` offers `aws-lc-rs`, which is a second library in C for the wheels to link, or some 34 crates of RustCrypto. It also takes a backend, and 60 lines hand its three algorithms to `ring`, which TLS uses already.
It accepts an audience or an issuer that is a list with the right one among others, so `id_token.rs` checks those again.

## What was checked

A second reader within the project held the code against OpenID Connect Core (3.1.3.7, 5.3.2), Discovery (4.3), RFC 8628 and RFC 6749 (2.3.1), by reading, and found no fault against them.
That reader asked whether a revocation also ends a researcher who is named like the revoked one's address. It does not, and a test now says so.

By hand, a new registrar also gave logins to a mesh that ran 0.4.0 at level 16. `python/tests/test_login.py` runs `oidc-provider` on loopback, over plain HTTP. No other provider has been tried. It hung once at its start: Node 20 can deadlock when it exports a key that it has just generated, as a loop of that alone showed.

A trial by the guide then used that provider over HTTPS with `provider.ca`, and with `client_secret_post` alone. Of 22 logins of one name, four at a time, the last two were refused, and one token was left working.
Eight revocations during a login each ended with no working token, though the revocation came first every time. Revocations outlasted a restore, and a name kept its account on empty disks.
It found [W540](bugs/W540-claim-gives-a-second-name.md). It also found that `--sync` after a restore misses those whom a claim has admitted since the backup. They have no token then, and the guide now says so.
