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

## The directory in 0.5.0

A login is the admission of a sheet with one row. That never lifts a revocation, and fails if the researcher has changed since the cursor that the registrar read first.
The owner of a name is written as a taken name with a space in it, as losses are. So logins need no level, and keepers give owners back after a restore. The folder has a second copy, for a directory on empty disks.
If two histories have given one name to two accounts, both are refused.

Matching a claim against the names in the directory would have needed no list. But whoever is called `ada` at the provider would then become the `ada` whom labs trust.

Two holes showed in the design, and the restore test has both. A listed person who is revoked before their first login could have come back by a claim, under their address, so a revocation takes that name too.
And after a restore the directory does not list those who have logged in since the backup, so `--sync` reads the folder's list as well.

## Who is who outlasts both backups

In 0.5.0 each command worked out for itself who a row was, and only the folder had the list. Nine bugs came of that, and a restored folder could give a name to a stranger for good ([OP5](bugs/OP5-repeated-sheet-does-not-mend-a-restored-login-list.md)).

| Option | Why, or why not |
|---|---|
| Mend each command's test of "repeated" | A restored folder would still admit the mistyped address, until the sheet is repeated |
| Keep a version of the whole list in the directory | It finds a stale folder, but must then refuse every login, and cannot say which sheets to repeat |
| Keep each row in the directory, with an edition (chosen) | The folder and the directory are joined by the highest edition, in `admin/people.rs`, for every command and login |

The record has no groups. Nodes give back 256 records in a request of at most 128 KiB, and 16 groups can take a kilobyte. So if both backups lack a person, their login is refused until their sheet is repeated.
A daily `--expires 365` would have made 3,000 records a day, or some 150 MB a year. So a date that only moves on in that way stays in the folder, where a restore can only shorten it.

An unbinding is a moment: accounts that got the name before it have lost it. A list of unbound accounts could not be undone, and a repeated `--all` would have hit the new owners.
We first meant to shorten a token by a second, earlier expiry. Gateways of 0.5.0 read the expiry only with the token, so the token is replaced instead.

`login/model_tests/` runs random sheets, logins, revocations, unbindings and restores of either backup on a real folder and a real replica, against a model that forgets nothing. Between a restore and its mending, a login may be refused but never be wrong.
Its first 300 seeds found four faults. `add-to-group` took a revoked person whose last token a restore had lost. After both restores, an old token made somebody who had come back pass for revoked.
A forgotten guest lost their group on being listed. And a repeated `add-researcher --email` was refused for a later row. Seeds 1,000 to 1,499 then passed.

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
