# LI1, CO15: The scans of a large withdrawn deposit come back

It is open. Found in 0.5.0 by the tester of the limits (LI1), and by the tester of the core (CO15).

## LI1, as the tester of the limits saw it

- **Promise.** `withdrawal.md`: "Any upload that has one of the deposit's scans is refused with 409, whatever file, table or flags it comes with." Section 8 of the contract says the same (REP-3).
- **It takes** one deposit of over about 7.6 million spectra (a file may have 64 GiB), and one node of the lab that is down from before the deposit until it is erased. No disk is lost. By the code, a new node or a new machine is in the same state.
- **What happens.** The two nodes that had the deposit keep 140,222,705 bytes of hashes. The third has none, and never gets them. Fifty of the withdrawn entries, byte for byte, got 409, 409 and **201** at the three nodes, and the mesh then served them with a score of 1.0 in a `complete` answer. Both runs gave that.
  With 7.5 million spectra (131,460,398 bytes) all three nodes have the hashes, and all answer 409.
- **Cause.** `answer` in `crates/lab/src/replication/withdrawn_hashes.rs` sends a deposit's hashes as one frame, and skips in silence those of over `MAX_BYTES` (128 MiB): `Ok(_) | Err(Error::Damaged(_)) => {}`. `fetch` takes that for "the peer lacks them".
  Since every peer has then answered, `gather_hashes` (`crates/lab/src/curators/comparing.rs`) treats the deposit as one that has no hashes anywhere, and a plain upload passes. No document gives this limit.
- **A sound fix.** Send hashes in chunks, as files are sent. A peer that has hashes and cannot send them must count as silent, so that the upload gets 503.
- **Probe.** `large_withdrawn_deposit_comes_back.py`.

## CO15, as the tester of the core saw it

- **Promise.** As for CO11. `copies.md`: "each node keeps its hashes", and "the lab's other nodes copy them". No document gives a size beyond which they do not.
- **It takes** one ordinary fault, and a deposit of over about seven million spectra. A library may have 14 million. One node of three is down while it is saved and withdrawn. A node that joins later, or has lost its machine, is in the same state.
- **What happens.** With eight million spectra, two nodes have 154 MB of hashes, and refuse its scans. The third is well, has none, and gives ten of those scans 201. They are searched. With 98 MB of hashes it gets them, and answers 409.
- **Cause.** `answer` in `crates/lab/src/replication/withdrawn_hashes.rs` silently leaves out hashes of over `MAX_BYTES`, 128 MiB. The asking node takes that for "the peer lacks them", so `gather_hashes` in `curators/comparing.rs` lets uploads through.
- **A sound fix.** Send them in several frames. Until a node has hashes that a peer has, it must answer 503.
- **Probe.** `large_withdrawn_library_is_unknown_to_a_peer.py` (two minutes)

## Tests

[`large_withdrawn_deposit_comes_back`](../../checks/probes/removals/large_withdrawn_deposit_comes_back.py) and [`large_withdrawn_library_is_unknown_to_a_peer`](../../checks/probes/removals/large_withdrawn_library_is_unknown_to_a_peer.py) are expected to fail.
