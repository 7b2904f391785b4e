# A consortium's sheets

## The problem

Inviting 2,000 labs took a loop and 372 s, since each `admin invite` read every record of the folder several times. Nothing showed who had not joined.
Taking people out of the sheet revoked nobody, and a token could be prolonged only by sending a new secret.

## Inviting

`invite-labs` reads the folder and the roster once. The records are those of `invite`, so the registrar of 0.4.0 honours them. One file for a whole sheet, as researchers have, would be quicker, and would have lost that.
Each lab takes three synced files, which 32 threads write.

| 2,000 labs, debug build, 15 cores of an EPYC under a load of 180, ext4 | Three runs |
|---|---|
| The first time | 5.6, 5.7 and 5.3 s, nearly all of it in the kernel |
| Repeated | 0.3, 0.2 and 0.5 s |

The folder does not keep an invitation's key, so a file cannot be written again. Hence the file comes before the record: a crash leaves a dead file, which a repetition replaces, and never a live invitation that nobody has.

The sheet of labs shares its reader with that of people. Of 46 ways of saving one, none was misread. Seven were refused with the cause: an empty list, a fence of Markdown, or control characters in a contact.

## Whom a sync revokes

Everybody whom the sheet lacks, but for `--keep-group`. The other choice was only those whom an earlier sheet had added. That rests on the folder, which a restore takes back, and would silently leave a token working.

## Extending

Of a token's expiries the earliest counts, and a repeated sheet can leave two. Letting the latest count would have changed what stored data means, and replicas and gateways of 0.4.0 would disagree.
So an extension is a record of its own, of level 17. The latest extension counts, so records merge in any order. The price is that none can be taken back, except by replacing the token.

## A trial by the guide

`invite-labs` was killed five times over 200 labs, and `--sync` four times over 70 people. Repeating them left the right invitations and tokens, and three of those invitations were used to check that. The kills left hidden drafts in `to-send`.
Empty and wrong sheets changed nothing, except that `b/c` passes for a host. An extension beside a revocation revived nobody in six races, and both outlasted a restore of the directory.
