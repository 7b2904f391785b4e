# Replicas that agree, and what they do when they do not

[S0](bugs/S0-replica-skips-a-withdrawal.md) left replicas with the same log in different states, and nothing noticed. The fix had to work beside 0.3.0, and on logs that it has written.

## Stopping it

| Option | Protects | Misses |
|---|---|---|
| A. Each entry brings every sealed record that it concerns | Replicas of both releases, from new entries | All that 0.3.0 has logged. An upgrade restarts every replica, and so replays just those |
| B. A naming entry keeps its records, with or without the names | New replicas, from all entries | Replicas of 0.3.0 |
| C. Erase only what every replica has applied | A replica that was down | A replay of its own log, or an empty disk. One dead replica would also keep a withdrawn name on every disk |

We took A and B. We first feared that B changes what old entries do. It does so only for an entry that was erased, and gives it the effect that it had when it was confirmed.
`a_whole_log_of_0_3_0_leads_to_the_state_that_it_had` holds it to that. An empty name could make the releases differ, so it is refused. No node sends one.

The first form of A passed 256 cases, and failed after 1,246. A retirement that is given back for a former lab searches no volume, and so brought nothing, but it does read the records at hand.
The digests of a restoration had the same gap. Now one function says what a change may read, and another what must be searched for.

A surprise: our first probe of the healing found nothing to heal. The replica that had skipped the withdrawal had also skipped the snapshot that follows one, so the new release replayed its log rightly.

## Making it impossible

An entry could meet a name in two places: in itself, and in a record.

| Option | Verdict |
|---|---|
| Names in a table beside the state | The cleanest, but snapshots have each name inside its record. It needs a second format, or a merged copy of all open records at each snapshot |
| Commands that are generic over the type of their names | Six types that logs hold would change, to hide a field that can simply be empty |
| **Take the names out before deciding, and hide those in records** | Taken. No format changes, and it holds at level 15 too |

`State::apply` takes every name out of the entry, has the rest decided, and files the names afterwards. So an erased entry and a whole one are the same value to all that decides.
A record shows itself as `Nameless`, and the fields that have names are private to `state/deposits`.
The compiler does not stop deciding code from calling `State::ledger`, which serves the labs, or from comparing two whole labs. `a_state_that_never_had_a_name_differs_in_names_alone` guards that.

Filing afterwards has two traps. An entry can add a record and seal it at once, and a restoration that fails halfway has added records all the same.

We looked for the same mistake elsewhere. No entry reads a volume's file, or asks whether a volume is still in memory. The list of erased names outlived the records that it was for, which is [V6](bugs/V6-dropped-withdrawal-erases-a-live-name.md).

## Noticing it

A fingerprint covers what decides answers and rights. It leaves out names, the records at hand, bins and the ends of eras, since sound replicas can hold those differently, and a false alarm stops a replica.
Replicas take one at each entry without a command, at every 1,024th, and at rest. An admission is such an entry, so there is a common one before a replica first answers.
A new message would need a level, so they ride at the end of a replica's status.

| Who serves when states differ | Why not |
|---|---|
| All, with a warning | A gateway that reads from both sides misses changes for good |
| The majority | 0.3.0 told operators to empty the sound replica, so the majority can be wrong |
| The highest revision | The lab gives its withdrawal again, and then the revisions are equal and the orders differ |
| Nobody | One faulty replica of five would stop all deposits and revocations |
| **A majority, unless another replica has more revisions or revocations** | Taken |

That is no proof that the serving side lacks nothing. An administrator's change names the revision that it read, so in a split either side can refuse one that the other has applied.
So the healing is a restore in every case, which has labs and gateways give back what they remember, and no replica is overwritten by itself.
A replica in doubt still votes, because its log is sound. Otherwise the next restart of an upgrade would stop the directory.

In 3 of 7 meshes that we split with 0.3.0, the sides ended 800 to 1,800 revisions apart, and not one. The log had grown by as many entries before the upgrade.
We take those for repeats of `revoke-researcher` that one side refused and the other applied, but did not trace them. The healing worked alike.

It does not see a change that all replicas have skipped alike. The lab gives that withdrawal again, and their revisions then agree.
