# O33: A replica that moves to an address which another has left leaves one replica stuck

An independent tester of the fixes for operators found it. It is open, and no fix has been tried.

**Promise.** guide/tree.md: change only the replica's own place in `directory`. TREE-2.

**How it shows.** Slot 0 moves A to D, slot 1 B to A, slot 2 C to B, each by the guide. After the second or third move, one replica is still `joining` or
`leaderless` 45 s later, and `status` fails. The log says "another replica answers at this slot's address; check the order of `directory`".
Deposits go on with two replicas. 4 of 4; with fresh addresses it passes.

**Cause** (from reading). The moved replica's file lists A for slot 0 as well as for itself. The listed address comes first, and it answers.
`crates/directory/src/replicas.rs:55` drops it only once A is learnt for another slot, and `replica/membership.rs:112` logs the wrong slot but tries no other address.

**Before.** cfd37781 and 0.3.0 have it too. It does not come from these fixes.

**Mend.** Drop a link at which another slot answers, and go on to the next address. Or let the guide say to correct the whole list.

## Tests

The probe `replica_at_a_reused_address_is_stuck` is expected to fail, and its control to pass.
