# P50: A lab that moved to a new machine lost every context

An independent tester of the operator's tools found it. 0.3.0 has it too.

## How it showed

A lab of one node lost its machine, and had a current backup of its keys and of `log/`, as the guides asked. After `admin invite --replace` and `join`, every context was gone, and the lab answered no search with `where`.

## Cause

A context lies in `ledger`, which no guide named for a backup, and in the directory, encrypted by a key that follows from the node's private key. `join` overwrote that key.

## Fix

`join` first adds the key of the contexts to `node.former`, beside the private key. It keeps nothing that could speak for the node. The node opens the directory's copies with it, and encrypts them anew.
The guides now say to back up `ledger`, and to restore it and the keys before joining. A lab that has neither cannot get its contexts back, since nobody else may be able to read them.

## Tests

The quick test is `a_context_outlasts_two_new_keys_and_is_encrypted_anew`, and the probe is `new_machine_by_the_guide_loses_every_context`.

## Cost

A node that has had a new key has one more small file.
