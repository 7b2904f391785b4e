# TO1: A node of three vouches with a replaced machine, so `complete` answers show a removed disease

Found in 0.5.0 by the tester of the operator's tools.

## How it shows, and why

- **Promise.** CTX-3: a correction is in force within 10 s. CTX-4: a node that may have missed one gives no context. MOVE-1, and operating.md: "a machine that was replaced cannot come back".
  REMOVE-8. With a second cut, BRIEF-2 and REMOVE-1.
- **It takes** one partition, and the guide's steps. Nodes a and b of three lose the directory and node c, and keep their leaves. The lab confirms nothing, so the operator moves a
  with `invite --replace`. The old machine runs on.
- **What happens.** Every gateway and leaf hears of the revocation, so `join` exits with 0 and there is no handover. The new a and c confirm `lab context 1 --disease ""`, with exit 0.
  12 s later **both gateways, which have the directory, give `complete` answers that show the disease, and find the deposit by it.** That was so in 60 searches of 60. By reading, it lasts until the cut ends, or a deposit or a withdrawal leaves b behind.
  If a gateway then joins the cut-off side, it covers the lab with a withdrawn deposit and without a new one that has a receipt. With the old machine stopped, all answers are right.
- **Cause.** b never hears that a's old key is revoked. A lab's node passes `Notice::Removals` on, but only keepers obey one (`crates/directory/src/keeping.rs`), and `follow_notices`
  (`crates/lab/src/serving/lab.rs`) takes only retirements. So b goes on counting the old a as the peer that it needs (`note_word` in `crates/lab/src/machine/peers.rs`).
  The proof in `machine/lease.rs` needs three machines, and there are four: {old a, b} and {new a, c} have none in common. The handover waits only for gateways (`await_revocation` in
  `crates/admin/src/registrar.rs`, `Handover::review`). A gateway's pin has nothing of the contexts, so the directory does not protect them.
  By reading, the hold for a dropped peer ends too early in the same way (`review_callers_forever` in `crates/lab/src/unlisted_nodes.rs`).
- **It is not OP1 or OP9.** The count of nodes does not change, every listed peer has been heard with the right count, and every leaf has the revocation. Their fixes leave it.

## Fix

At a node with two peers or more, a handover and the hold for a dropped node end only once the lab's other nodes have checked in with the revocation. At first they were only counted ([TT3](TT3-further-node-ends-a-handover.md)). [Guards for a change of nodes](../guards-for-a-change-of-nodes.md) has the reasons.

## Cost

Such a `join` takes up to 6 s longer. While another node of the lab is down, the moved one waits for it or for `--old-machine-is-stopped`.

## Tests

`a_handover_in_a_lab_of_three_waits_for_both_other_nodes`, and the probe `node_of_three_vouches_with_a_replaced_machine`.
