# A name stands for one lab, or for one machine with one key

**The problem.** `admin invite` meant three things: a new lab, a further node and a new key. It never looked at the members, and the registrar left earlier keys valid.
An independent tester of the operator's tools made five bugs of that: [P2](bugs/P2-newcomer-becomes-a-member.md), [P1](bugs/P1-replaced-machine-speaks-for-its-lab.md),
[P11](bugs/P11-new-key-renames-a-node.md), [P9](bugs/P9-cancelled-invitation-revokes-another-lab.md) and [P8](bugs/P8-new-key-leaves-a-file-that-cannot-start.md). Each showed in 3 of 3 runs.
Only the chosen options were built, so the others have no numbers.

## Who is meant

| Option | Verdict |
|---|---|
| Warn when the name is a member's | A script reads no warning, and the newcomer could still erase the member's files |
| Refuse only another `--contact` | The contact is optional, so the slip remains |
| Always require a flag | Sound, but it breaks every script of 0.3.0 that adds a node or replaces a stolen key |
| **Require a flag, unless something else shows that the member is meant** | Chosen |

Two things show it. One is the member's own contact, if no other lab has the same; an administrator who gives every lab the help desk's address has said nothing by it.
The other is the node's old folder. An invitation that follows the node's revocation, or repeats a shared contact or the lack of one, works only there.
At first such a repetition was refused. The probe of A14, which follows the guide for an expired certificate, could then no longer be staged, though nothing in it is unsafe.
The `join` of 0.3.0 would use that invitation in any folder, so it gets a format that 0.3.0 refuses if it could revoke a live key.

The registrar checks again, because two invitations for one name can be written before either is used. An invitation lists the keys that it may replace, so a forgotten one cannot oust a later machine.

## When the old key ends

| Option | Verdict |
|---|---|
| When the invitation is written | The lab would be out for as long as the mail lies unread |
| When it is used, by name | That covers keys that everybody has forgotten. But a name's revocation covers all labs, and two labs may each have a `server` |
| **When it is used, by serial number** | Chosen. The serial numbers come from the folder and from the replicas' check-ins. It needs no new level |

The revocation is recorded before the new certificate leaves the registrar, so the directory never has two live keys for the node.

## What the first design got wrong

A second tester found eleven bugs in it, of which it had caused eight ([P15](bugs/P15-early-invitations-join-the-wrong-lab.md), [P16](bugs/P16-invitation-revokes-a-node-that-nobody-named.md) and [P25](bugs/P25-stranger-marks-an-old-log.md) have them).
It had let one sign, the contact, answer two questions, and had settled at `invite` what can change before `join`. The rules are now these.

| Question | Rule | What we rejected |
|---|---|---|
| Which key ends? | That of the node named with `--replace`, or the one in the folder that joins | Revoking only with `--replace`: a new key by the old guide would leave the earlier one live |
| Which lab is it? | The one with that contact, the member that a flag meant, or the one that the first node's invitation founded | Refusing a second invitation for a name: a lost mail must be repeatable |
| How many peers? | The registrar counts when a new node joins | Requiring a peer of whichever was invited second: it may well join first |

## What is left

- A key that a restored folder has forgotten, and that no running replica has seen, is not revoked. `invite` says so if it knows no live key. [Level 17 has closed this](a-move-is-a-handover.md).
- An unused invitation of 0.3.0 works as it did there, unless it gives another contact than the member's.
- The checks of the folder, of the node's name and of its peers need today's `join`, so a lab that runs 0.3.0 lacks them. They guard against slips. The bearer of an invitation is trusted anyway.
- Two live keys that 0.3.0 gave one node stay live until its next new key. Revoking the older at the upgrade would shut out the real member wherever P2 had happened.
- A copy of a key on a second machine is the same key, and nothing here tells the two apart.
- `join` sees to it that a new node lists peers. Nothing here sees to it that the earlier nodes list the new one ([P26](bugs/P26-first-node-does-not-know-the-second.md)).
