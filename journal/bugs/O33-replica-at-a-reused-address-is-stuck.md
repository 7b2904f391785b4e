# O33: A replica that moves to an address which another has left leaves one replica stuck

An independent tester of the fixes for operators found it.

## How it showed

Slot 0 moved from A to D, slot 1 from B to A, and slot 2 from C to B, each by the guide. After the second or third move, one replica was still `joining` or `leaderless` 45 s later.

## Cause

The moved replica's file listed A for slot 0 as well as for itself. Somebody answered there, so the slot counted as reached, and the replica neither believed its new address nor dialled again.

## Fix

A slot at whose address another slot answers does not count as reached. The replica hangs up, and tries that address last from then on.

## Tests

The probe `replica_at_a_reused_address_is_stuck`.
