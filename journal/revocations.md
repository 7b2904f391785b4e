# Revocations that outlast a restore

## The problem

Three staged cases failed at 76c8faa.

| Case | Then | Now |
|---|---|---|
| A lab leaves while a gateway is cut off from the directory | 30 of 30 answers, 11 to 41 s later, held its spectrum | 0 of 30 |
| A token is revoked and a researcher leaves a trusted group, and the directory is restored | The token got 200, and the lab trusted the researcher | 401, and no trust |
| A lab joins after the backup and is revoked, and the directory is restored | `revoke-lab` said that there is no such lab. The lab readmitted itself, got a query and gave a hit | The command works, and the lab gets no query |

A revocation was kept in one place. Nodes had the revoked certificates and labs in memory only, and a gateway replaced what
it knew of a researcher with whatever the directory said last. We had thought it enough to tell the administrator to
repeat the commands. That leaves the mesh open until they do, and failed for a lab that the backup did not know.
A lab that had left said so at `/healthz`, but relied on gateways to stop asking.

## Who gives a revocation back

We chose by argument, and built only the last of these.

| Option | Why not |
|---|---|
| The administrator's folder keeps a list, and replays it | It acts only when a command or the registrar runs, and both may be idle for a month. |
| Nodes keep their copies, and give nothing back | A new gateway, or one on an empty disk, accepts the token. |
| Nodes give back, and the directory believes them | Any lab could revoke every other for good. |
| The administrator signs each revocation | Certificates expire and are revoked, and a revocation must outlive both. A departure has another owner. |
| **The directory seals each with a keyed hash** | Chosen. The key is in the replicated state, and so in every backup. A seal is 40 bytes. |

The price is that a directory on empty disks has a new key, and takes nothing back. Nodes still keep to their copies.

## Removals that can be undone

A suspension and a removal from a group can be undone, so their records need an order. A counter does not give one: after
a restore, a new suspension can get a lower count than an old reinstatement that a stopped gateway still holds. A clock
may jump. So each is named by the era and revision in which it was made, and its undoing lists the names that it ends.
The records are then a set that only grows, and they merge in any order.

An undoing that is given back grants nothing. It only keeps the removal that it names from being applied again. So a
doubt ends with less access, and the administrator repeats `reinstate-lab` or `add-to-group`.

A directory with a new key cannot name the old suspensions, which would have stayed at the gateways for ever. So a gateway
drops those when it hears that directory undo the same thing.

## Old logs

Replicas replay their logs from different snapshots. If an old command counted more revisions than it once did, two
upgraded replicas would disagree. So the new records are made only after the entry that sets the key, and that entry
also records the revoked tokens, departures and suspensions that it finds. Earlier removals from groups, and earlier
replaced tokens, have left no trace to record.

## Leaving

A lab's node now drops its links to its leaves, and dials no more. It tells its other nodes, and confirms only once a
second knows, as for a withdrawal. Leaves that hear of the departure also shut the lab out.

## Retirements

We left `admin retire` out at first, because the lab's ledger gives it back. An independent audit retired a deposit while
its lab was down, which is the usual case for a lost disk, and restored the directory. The deposit was in complete answers
again, though both gateways had seen it retired. It is now sealed like the others, under its digest.

A gateway cannot apply such a record by itself, since it knows deposits by number. So in a new era it gives its retirements
back before it takes in a page. If the directory has forgotten the deposit, it retires it when it is recorded again.
Withdrawals are not sealed: any lab could then make every gateway keep a million records.

## What thousands cost

No search reads the records, and a connection looks up two ordered sets. We timed a state of 2,000 labs and 3,000 researchers with
1,000 revoked certificates and 9,000 revoked tokens, once each, on a busy machine and without a network.

| | Linear search | With an index |
|---|---|---|
| Making all 10,000 | 373 ms | 80 ms |
| Checking all that a gateway gives back, none of them lost | 175 ms | 24 ms |
| Taking all of them back | 276 ms | 185 ms |

A check-in with no news is 17 bytes. A gateway's copy is 0.7 MB. A lab hears only of certificates and labs, so its copy is 50 KB.
It gets that once when it starts, and once in each era, which is 100 MB over 2,000 labs and about 1 ms of a replica's time for each.
What did cost was that every revoked token woke every lab, to tell it nothing. Now only gateways wake for what concerns them alone.

## What is left

- A revocation is confirmed once a majority of the directory has it, and nodes save it at their next check-in. That is at once
  for a node whose replica is well. A restore in between leaves no record, and the command must be repeated.
- The records are never dropped.
