# LI2: Withdrawing a large deposit kills a node with little memory, and again at every start

It is open. Found in 0.5.0 by the tester of the limits.

## How it shows, and why

- **Promise.** `sizing.md`: "A limit of 300 MB was enough for 5 million spectra", "Searches and withdrawals go on", "To make room, give the node more memory, or withdraw deposits" (MEM-1 to MEM-3). No node ends by itself (LIV-6). Every node erases a withdrawn deposit (REM-4).
- **It takes** no fault. A node with `grow_onto_disk` and 300 MB takes 5 million spectra as one file, with a peak of 231 MB, and searches them. Its `/healthz` advises to withdraw deposits, and the curator does.
- **What happens.** The withdrawal gets 200. The node then wants 360 MB, is killed, and is killed again about 8 s after each start. It is `behind` or `unreachable` all that time, so the lab's other deposits are not searched, and the withdrawn file stays in `log/`. Only more memory ends it.
  It died 11 times in 90 s when killed by its resident size, and 13 times under `ulimit -d` of 450 MB. With the same spectra in ten files, all withdrawn, it never died under either limit.
- **Cause.** `WithdrawnHashes::keep_from` (`crates/lab/src/storage/withdrawn_hashes.rs`) holds all three hashes of every spectrum in vectors (`Library::spectrum_hashes`), and then their encoding as well. That is about 70 bytes a spectrum at the peak, and `lab/memory` is never asked.
  The erasure waits for the hashes, and a start waits for the erasure. `hashes_of` (`curators/comparing.rs`) and `TableDraft` (`library/src/spectrum_hashes/table.rs`) hold a whole file's hashes likewise. JN32 is a smaller overshoot with another cause.
- **A sound fix.** Sort a deposit's hashes in bounded runs on the disk, and store, send and look them up page by page. That also cures LI1.
- **Probe.** `withdrawal_kills_a_small_node_for_good.py`.

## Tests

[`withdrawal_kills_a_small_node_for_good`](../../checks/probes/removals/withdrawal_kills_a_small_node_for_good.py) is expected to fail.
