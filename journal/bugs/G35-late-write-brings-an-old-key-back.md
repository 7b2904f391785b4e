# G35: A late write puts the directory's copy of a context back under a lost key

The lab's simulation found it. A node sent a context to the directory, stopped, and started with a new key. It encrypted its contexts anew, and only then did the first request arrive.
The directory's copy was under the old key again, and a lost disk then lost the context. Seed 52035139 left a copy under a lost key without any late write.

## Cause

A key ended with its certificate, so the lab had to move every copy to a living key. The directory cannot tell which of two keys is the later.

## Fix

A lab never loses a key (`lab/storage/name_keys.rs`). Each node keeps the growing set in `data_dir` and beside its private key, and peers merge their sets. It then does not matter which key a copy is under.
We deleted the watch for names and contexts that no living key opens, and the forgetting of a revoked peer's key.

One line of it stays. A lab that is restored from `log/` and `ledger`, without any of its keys, gives the directory the contexts that it has and cannot open there. Without that, its next lost disk would lose them.

It costs one thing: a stolen disk now has the keys of the thief's former peers too. They open only the directory's copies, which a revoked node is not given.

## Tests

`a_late_write_under_a_lost_key_loses_no_context`. In the simulation a new key takes the node's whole folder of keys with it.
