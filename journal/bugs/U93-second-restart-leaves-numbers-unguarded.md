# U93: A second restart, before level 16 is given back, leaves numbers unguarded

An independent tester of the fix of [Q11](Q11-level-16-leaves-earlier-numbers-unguarded.md) found it. It is a gap in that fix.

## How it shows

A lab, the directory and the gateways go back to a backup of level 15 while the aggregators are down. Another file gets a lost deposit's number. The replicas restart once more.
The aggregators return, and give level 16 back. A withdrawal by that number then erases the other file.

## Cause

`directory/state/number_doubts.rs` takes the counts of the latest era's end, which is no longer the restore.

## Why 0.4.0 left it open

The state cannot tell which of its eras began with the restore, and `Command::RevokeAgain` does not say how far its giver had followed. We worked through two ways, and built neither.

| Option | Why not |
|---|---|
| Take the oldest era end that is remembered | Nearly every number would need its digest. And a node that started with the restore could still vouch, unless the doubt were dated back too, when hardly any node could |
| Send the giver's era with the level, and date the doubt from that era's end | That is the sound way. It changes the wire and the log, and there was no time to test it |

Withdraw by digest after such a restore.

## Since 0.5

A recovery now raises an older log to level 16 before its era ends, so the restore itself puts the later numbers in doubt: see [dropping 0.3.0](../dropping-0-3-0.md). The probe `second_restart_leaves_numbers_unguarded` shows it.
