# Keepers: a restored directory waits for a quorum

## The problem

A directory cannot tell a backup from its own disk. In 0.3.0 it served 2 s after a restart, whoever had given records back by then. Testers used that in six ways:
[K33, O12](bugs/K33-restored-directory-obeys-a-revoked-key.md), [K14, K15](bugs/K14-receipt-before-a-removal-returns.md) and [O11, K29](bugs/O11-complete-answer-omits-a-lab.md).
A removal also succeeded before any node had it ([T12](bugs/T12-revocation-without-its-seal-is-lost.md)). [The design](../docs/design/removals.md#keepers) has the rule that we chose.

## The options

Only the last row was built. The others were judged on paper.

| Option | Verdict |
|---|---|
| A longer wait | K33 starts the other nodes 10 s late, and could start them later |
| The operator says that this is a restore | A machine's snapshot says nothing, and the directory must still know whom to wait for |
| Wait for every gateway | One dead gateway stops all deposits after a power cut |
| Wait for half of the gateways | Most meshes have two. Every removal then needs both disks, and K14, which pauses both, stops the directory |
| Let labs keep records too | A power cut must wait for no lab, and labs must not learn researchers' names |
| **Half of the gateways and aggregators** | The smallest mesh of two regions has six, and outlasts the loss of a region |

Saving takes more than half and opening takes half, because a removal that misses its quorum still stands, and an era that misses its own stops all deposits.

## What shaped it

- **The panel, the opening of an era and a lab's membership are sealed records.** They need no new field in the snapshot, and travel by the check-ins and the giving back that were there.
- **A panel changes in two steps,** as in Raft. With one step, a restored directory would take the new panel from a single keeper, and could then ask only newcomers that had saved nothing.
- **A keeper names the log entry up to which it has all.** After a power cut it then counts with its first word, however long its list is. That word is also small enough to pass through neighbours.
  `retirement_finds_its_way_to_a_cut_off_lab.py` needs that: there, one gateway of six keepers hears a restarted directory.
- **The head start of 2 s stays at level 16.** The first plan was to drop it. But it costs nothing new, and is the only help for a removal that ended with 3, and for a backup that knows no panel.
  No confirmed removal rests on it, so the tests set it to zero.
- **`--without-keepers` is a flag of its own.** A plain `admin recover` follows the loss of replicas, which is just when the keepers are needed.

## What it costs

These are from a mesh of three replicas, six keepers and one lab, in debug builds that ran side by side on a busy machine. Recoveries were timed three times up to the first receipt, and the command five times.

| | Before | After |
|---|---|---|
| The replicas restart | 2.19 to 2.45 s | 2.21 to 2.47 s |
| All nodes restart | 2.17 to 2.42 s | 2.33 to 2.50 s |
| The replicas are restored | 2.29 to 2.30 s | 2.20 to 2.30 s |
| `revoke-certificate` | 0.03 to 0.06 s | 0.14 to 0.35 s |

A removal takes 5 s while a gateway is down. With that as its only limit, `old_tokens_keep_gateways_out.py` once got a 3 from a mesh that was only busy saving a large sheet.
So the command waits up to 30 s for keepers that still check in. A debug build on busy cores has exceeded even that, at about 100,000 records.

Aggregators now hold every record, at about 75 bytes on disk for each revoked token. With more than half of the keepers down, a restarted directory takes no deposit.

## What is left

A tester then found four faults in the rule: [revoked keepers](bugs/K80-revoked-keepers-open-a-restored-directory.md), [stopped ones](bugs/K81-power-cut-waits-for-stopped-gateways.md), [namesakes](bugs/K82-namesakes-share-a-seat.md) and [old commands](bugs/K83-old-command-confirms-an-unsaved-removal.md).
Those are fixed. But a mesh outlasts the loss of a region only if that had at most half of the keepers ([K84](bugs/K84-most-keepers-are-lost-together.md)).

A keeper on an old copy of its disk passes for a good one. That matters only if every keeper that is heard and had the record went back, and no other speaks within the head start.
Two lost histories can give one number to different panels. All that have come back then count. We have not proved the rule for three restores in a row that each interrupt a change of the panel.
