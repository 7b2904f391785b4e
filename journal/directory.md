# The directory: Raft with disks that may go back

## The problem

A replica may return with an old or empty disk, and nobody will tell it. Raft assumes that this never
happens. The schedule that shows the harm is short: the leader and one follower acknowledge deposit 2;
that follower restarts on an old disk while the leader is cut off; it and the third replica, which never
had deposit 2, elect a leader. The deposit is gone, and its number is given out again. A prototype lost
the write in 40 of 40 runs. The test
`the_same_schedule_loses_the_deposit_if_a_replica_votes_from_its_old_disk` shows it on this code, by
letting a replica keep its old name. That hook exists only under `cfg(test)`.

## Options

Only the last was built; the others fell to argument.

| Option | Why not |
|---|---|
| Mark the disk, and distrust only an empty one | An old disk carries a valid mark. |
| openraft's `allow_log_reversion` | It lets the leader mend a follower, which votes in the meantime. That is the schedule above. |
| Fixed ids, silent after a boot until a majority has refreshed the replica, as in Viewstamped Replication | A vote given just before the crash can still be in flight, unknown to that majority. Mending that means tagging every message with incarnations, inside Raft. |
| **A fresh Raft id for every boot** | Chosen. openraft stays as it is, and its assumption becomes true. |

## Why it is safe

A Raft node is an *incarnation*: a slot and 56 random bits, living no longer than its process. Messages
are addressed to an incarnation, and its successor refuses them. So no node ever forgets. A successor
starts from whatever the disk holds, which is some state that the slot once had, and is no member.
Every set of voters has one incarnation for each slot. We assume one process for a slot at a time, and
that a majority of disks are *good*: not set back since their slot last finished catching up.

**Admission** (`directory/replica/rejoin.rs`) is ordinary joint consensus, one slot at a time. The entry that
makes the newcomer a learner is its barrier: it was written after the newcomer's birth, and so after
everything that the predecessor acknowledged. Each step is computed from the current membership alone and
is conditional on it, so a crash in mid-swap leaves nothing to clean up.

**Recovery** (`replica/recovery.rs`) is for when the living members are no majority. It also founds a
new mesh. The slot with the highest log, by term and then index, does this
([after a restore](../docs/design/directory.md#why-a-disk-from-before-a-restore-does-no-harm), eras come first):

1. It picks a term T above every slot's, and asks *all* slots for a pledge. A slot stops Raft, checks that
   its term is below T and its log unchanged, stores T, and returns as a new incarnation.
2. It checks that all those incarnations are still alive.
3. It appends one entry, in term T, that makes them the voters, and stands for election.

*Nothing acknowledged is lost.* A committed entry was on a majority of the disks, so a good one has it.
That slot pledged, so the winner's log is at least as high, and by Raft's leader completeness contains it.

*The old members cannot go on beside the new.* After step 2 there was an instant when every slot ran a
pledged incarnation, so every earlier one was dead for good. Each pledged incarnation belongs to one
recovery only; a later recovery ends it.

*No candidate lacks the log.* Only a holder of the new entry knows that it is a voter, and the entry
follows the whole log. The others do vote in this one election before they have caught up, but only a
complete log can ask them. They answer nobody until they have applied the entry.

*An abandoned recovery cannot come back to win.* T is on every disk before any entry carries it, so
every later term is higher.

Recovery is safe whenever it runs, so the rule for *when* it runs need only be live: when no replica
could win an election, or when elections have failed for 8 s with every slot present.

The price is availability. Of three replicas, one down and one restarted stop the directory until the
first is back, where plain Raft would go on. Deposits wait, and searches do not. [K44](bugs/K44-one-restart-stops-the-directory.md) has since lifted that for a clean stop.

## The rest of the design

- **Any replica serves.** A follower gets a read index from the leader and answers from its own state, and
  relays writes. This costs a round trip, but 2,000 labs need not find and dial each new leader.
- **Reads use no lease.** A majority confirms each, so pauses and clock jumps cannot make one stale.
- **Deltas.** The obvious index, each lab under its latest revision, is wrong with pages: a page moves the
  cursor past a lab's early changes, and the next sends only its later bins, so a count arrives without
  its bins. Instead a lab keeps its last eight changes as steps, each with its own count and new bins, and
  older bins only ever fold *forward*. A property test holds every page to that.
- **Our own log file, not an embedded database.** Any prefix of it is a state that the replica once had, so
  a torn or damaged file is just an old disk. A test damages and cuts it at every byte. It passes
  openraft's storage suite.
- **Revocations are long polls** on one replica, outside Raft. Polling every few seconds would have woken
  2,000 idle labs, and put each read through the leader. The same call carries the node's word for
  `spectramesh status`.

## Measurements

`cargo run --release -p spectramesh-directory --example full_size -- global 2 4 7` (kept at 76c8faa): 2,000 labs with 48 KB
of bins each, then 35 deposits a second, 64 gateways and 150 aggregators, on the simulated WAN. The replicas
are 185, 250 and 250 ms apart, about the worst that the profile allows. The 32-core machine was busy with
other work, at load averages from 20 to over 400, so the figures are rough. Each column is one run, with
three cuts, two kills of the leader and three of all.

| | First version, ac7bfc9 | d488fd9 | 37e569c | 37e569c, a snapshot every 1,000 entries | e95bd56 | e95bd56, replicas 65-135 ms apart |
|---|---|---|---|---|---|---|
| All 2,000 labs connect and record at once | 12.0 s | 7.6 s | 7.7 s | 8.5 s | 7.6 s | 3.4 s |
| Elections during that rush | 0 | 0 | 0 | 0 | 0 | 0 |
| A gateway's first read, 98 MB | 10.3 s | 4.9 s | 4.9 s | 9.8 s | 6.4 s | 4.6 s |
| A deposit's record, p50 / p99 | 0.49 / 0.86 s | 0.61 / 0.94 s | 0.66 / 1.12 s | 0.62 / 0.88 s | 0.61 / 0.88 s | 0.28 / 0.46 s |
| A gateway's poll, p50 / p99 | 0.59 / 0.94 s | 0.55 / 1.01 s | 0.63 / 0.94 s | 0.46 / 0.87 s | 0.63 / 0.95 s | 0.25 / 0.47 s |
| A new leader, after a cut or a kill | 2.4-2.8 s | 2.3-2.9 s | 2.4-2.9 s | 2.5-2.9 s | 2.3-2.8 s | 2.2-2.3 s |
| The longest poll across a cut of the leader | 9.7 s | 6.2 s | 6.6 s | 10.5 s | 4.2 s | 3.1 s |
| The longest record across it | 14.4 s | 7.7 s | 8.2 s | 9.8 s | 6.6 s | 5.5 s |
| A replica is back, on its own disk | 6.0 s | 4.8 s | 5.1 s | 3.5 s | 5.7 s | 2.2 s |
| ... on an empty disk | 26.0 s | 12.8 s | 9.5 s | 13.3 s | 11.3 s | 6.5 s |
| All killed, until all serve | 7.0-8.3 s | 3.5-4.0 s | 3.5-4.0 s | 3.5-3.9 s | 3.3-4.5 s | 2.2-2.4 s |

On a LAN, at 37e569c: the rush took 1.5 s, a record 1.3 ms, a new leader 1.7-2.0 s, a replica's return
0.7-0.8 s, and the return of all 0.9-1.1 s.

**Wrong guess: that a quick election means a quick change of leader.** The election took 2.5 s from the
start, and callers waited up to 14. They gave a dead replica the same fixed time-out as a busy one, a
follower gave up on them just before its election ended, and the new leader began with handshakes and a
binary search of each follower's log. d488fd9 changed these together, so their shares are not known: a
caller pings a slow replica and leaves a silent one; replicas keep both connections to each other open;
rejections carry openraft's conflict hints; and messages are twice as large.

That left waits of 6 s, which we put down to distance. But they hardly shrank with nearer replicas. A
trace of each attempt showed every waiting caller turned away in the same instant: openraft forgets its
last contact with a leader when the vote changes, so a follower took itself for cut off just as the election
ended, and its callers went to try the dead replica. e95bd56 remembers the contact.

## Fault tests

The random test kills, cuts off and restarts 3 or 5 replicas, on old, empty and damaged disks and all at
once, with pauses from 2 ms up so that faults land inside swaps and recoveries. Meanwhile labs check every
number and every read. At 37e569c, `DIRECTORY_SEEDS=3..99` gave 3,840 faults and 81,929 acknowledged
deposits, with none lost and no stale read. At 58bc871, seeds `99..195` gave 3,840 and 105,422, likewise.
CI runs seeds 0 to 2.

**One bug was found** by the scripted tests, and fixed in 6f81f8f. Two of three replicas came back empty,
and the directory recovered when it should have refused. For a moment the old leader still took itself for
one, and began to fill a newcomer's disk, which then no longer counted as empty. Its log was complete that
time, but need not have been. A leader now has a majority confirm it before it admits anyone.

## Known weaknesses

- A leader is replaced within 3 s, but on the worst WAN a poll across the change takes up to 4.2 s and the
  unluckiest record 6.6 s.
- Deposits' records are kept for ever, in memory and in every snapshot. At the target's 35 a second that is
  3 million a day. Snapshots would need to become incremental within weeks at that rate.
- Replication sends one message at a time, which is what makes an empty disk slow to fill.
- Two live processes in one slot would take turns to displace each other, and void the argument above.
