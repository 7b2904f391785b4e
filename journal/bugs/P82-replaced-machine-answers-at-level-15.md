# P82: At level 15, `join` and `check-removals` exit with 0 while the replaced machine still answers

An independent tester of the fixes for `join` found it. It is a gap in [the fix of P70](P70-replaced-machine-is-covered-across-a-cut.md), and older than that fix.

**Promise.** guide/operating.md: a replaced machine cannot come back, or `join` warns. ACCESS-4, BRIEF-3.

**How it shows.** The mesh is at level 15. A gateway reaches the directory, but its aggregators and the lab's only machine do not. The lab moves.
`join` exits with 0, and `check-removals` calls every removal confirmed. 11 s after a block, the blocked researcher gets the old machine's hit in a `complete` answer.
`policy block` exits with 3, but says that an unheard node gives no hits. After a new deposit the lab is rightly `behind`.
It showed in 3 of 3 runs, and in 1 of 1 with nodes of 0.3.0 under a new registrar. At level 16 it passes.

**Cause** (from reading). Below level 16 no notice carries a revoked key down to aggregators, and `Unheard::is_settled` asks only for gateways and keepers.
But it is the leaf that refuses a lab's key. `await_revocation` in `admin/registrar.rs` takes a settled revocation for one that is in force.

**Mend.** Below level 16, call a lab's revoked key settled only once the aggregators have heard too. Name them and exit with 3.

## Since 0.5

No node serves at level 15 any more: see [dropping 0.3.0](../dropping-0-3-0.md). The probe `serving_mesh_at_a_dropped_level_is_refused` shows it.
