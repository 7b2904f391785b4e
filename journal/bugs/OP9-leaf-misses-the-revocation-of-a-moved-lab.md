# OP9: A replaced machine comes back through a leaf that missed its revocation, and gives `complete` answers by its old policy

It is open. Found in 0.5.0 by the tester of the operator's tools.

## How it shows, and why

- **Promise.** operating.md: "all its earlier keys are revoked, so a machine that was replaced cannot come back", and the handover lasts "until every gateway has shut the old one out". REM-8, ACC-2.
- **It takes** a cut that heals in two steps, and ordinary work meanwhile. A lab's machine is cut off with its leaf and regional, and no gateway. The lab moves: `join` exits with 0. `policy remove bo` exits with 0. Over 64 notices follow, from one sheet that replaces 400 tokens.
  In a busy mesh 64 logins are as many. The gateways then reach the site before it reaches the directory.
- **What happens.** The leaf never hears of the revocation. The two machines push each other off that leaf every second, and while the new one restarts, **both gateways, which have the directory and the revocation,** give bo the lab's hits in `complete` answers. Without the 400 tokens the leaf hears at once.
- **Cause.** Only a leaf sees a lab's key, so a gateway shuts nothing out. But the handover, `join` and the exit codes count only gateways (`gateways_lacking` in `crates/directory/src/replica/keepers/heard.rs`, `unheard_among`). A leaf depends on the latest 64 notices (`crates/directory/src/notice_board.rs`),
  and only a gateway acts on `has_missed_removals` (`crates/node/src/gateway/caller.rs`).
- **A sound fix.** An aggregator that knows that it has missed removals offers no lab, or fetches the records from the node above it. Or keep notices of keys apart from those of tokens, so that they are not pushed out.
- **Probe.** `leaf_misses_the_revocation_of_a_moved_lab.py`

## Tests

[`leaf_misses_the_revocation_of_a_moved_lab`](../../checks/probes/access/leaf_misses_the_revocation_of_a_moved_lab.py) is expected to fail.
