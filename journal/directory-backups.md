# A directory that went back

## The problem

With every replica restored from a backup, release 0.1 gave wrong answers and called them complete. Its only check was
that a gateway's revision must not be ahead of the directory's, and the gateway threw that error away. Once new records had
made up the count, there was no error at all. The first test (`custody/backups.rs`) showed more: the lab gave the next
deposit the number 2, which another file had already, and a gateway that had restarted covered the lab at the backup's count
while the lab was down.

## Who can know

| Option | Trouble |
|---|---|
| Gateways compare revisions | Fails once the count has caught up, and for a gateway that has restarted |
| A hash chain over all revisions | Fails for a gateway that has restarted. The directory must keep a hash for every revision |
| The operator says "this is a backup" | Somebody will forget, and the mesh is then silently wrong |
| **Doubt every restart of a majority, until each lab confirms** | A lab that is down is missing though nothing was lost, even where its bins would have ruled it out |

The last was built. Records can be lost only through the recovery that follows a majority's restart
([directory.md](directory.md)), so that recovery writes one more entry, which begins an *era* with a random name. An era and a
revision were taken to name one state, which is how running nodes notice a loss and say so. [It takes an entry of the log too](bugs/F352-restore-hides-deposits-from-a-gateway.md). But safety does not rest on their noticing. It
rests on the labs, the only nodes that are sure to know what was acknowledged.

For that, a lab had to keep what it had been careful not to keep: its own copy of the numbers. The `ledger` file is never
searched by, and is only compared with the directory. At first a deposit's line was not synced, to spare a disk
write; [now it is](lab-state-machine.md). In a lab of several nodes, the node that confirms first hears from as many peers as it would need
to vouch ([lab-replicas.md](lab-replicas.md)). Every change that a lab asks for names the era in which it last compared, so that
no deposit slips in between the restore and the comparison and takes a number that is in use.

## Keeping ordinary restarts cheap

A gateway that took the new era at its word would list every lab as `unproven` for a moment after each restart. Two designs
avoid that, and both were built:

| Design | Good batches in `chaos --wan global`, 120 s |
|---|---|
| Hold the doubts back for up to 8 s, and let the old view age as if the directory were still away (c0a356a) | Seed 7: 95.3%. Seed 9: **84.0%**, under the floor |
| **Take the new view at once, and ask only the unconfirmed labs to vouch** | At 9315833, seed 7 passed. Seed 9: **84.3%**, and seed 38 in 60 s **84.4%**, both under the floor |

We had thought the first harmless, since labs vouch in any outage. But in an outage nobody deposits. Here one lab that was down kept
the gateway waiting until its view expired, while all the others were depositing again, and a lab that vouches is missing for a round
trip after each deposit. An unconfirmed lab takes no deposits, so in the second design its word stays good. That design also
covers a lab that gateways can reach and the directory cannot.

At 9315833 it broke no promise, with those seeds or with 3, 20, 35 and 37 on `lan`, but two runs missed the floor. We had overlooked that a lab deposits again
as soon as it has confirmed, while gateways still doubt it. [faults.md](faults.md#three-seeds-under-the-floor) has the causes and their fixes.
With those, at 12f3c94, seed 7 had 97.8% good batches, seed 9 had 98.0% and seed 38 had 95.5%.

A lab that the registrar admits for the first time counts as confirmed, since it can have no records. One that is added in any other
way does not: `up` also adds labs to a directory that was emptied.

## What failed

`chaos` now restores the directory about every 30 s, during its other faults.

**One call for each lost record.** On `lan`, seeds 1 to 6 passed with 95.5 to 99.9% good batches. On `global`, seed 7 had
69.7% and failed the floor: a far lab needed up to 17 s to record a few dozen deposits again. They now go in one call with the
confirmation. With that, and a longer wait at the gateway, the same seed had 96.9%, and every lab had confirmed
within 3.6 s of each restart.

**A wrong guess: that a replica can always be mended from the leader.** After a restore, a later backup of one replica holds a
snapshot from a history that no longer exists, and Raft never questions a snapshot. Such a replica now stays out, and says why.

**A second: that the directory knows which ids are taken.** It may have forgotten a lab that is down. The registrar now also
looks at the certificates that it has issued.

With the gateway's check taken out, and labs not erasing before they answer, seed 1 found 8 stale answers and 61 violations of withdrawals.

## What is left

Only labs record again. Revocations, groups and suspensions made since the backup are lost, and the administrator is told to
repeat them.
