# P81: `join` called a folder with a damaged `authority.pem` another node's

An independent tester of the fixes for `join` found it. Without `node.toml` it came from the fix of [P71](P71-join-overwrites-a-restored-key.md), and was never released.

## How it showed

A restored folder had a whole key and certificate, and an `authority.pem` that was empty or had CRLF line ends. `join` said "belongs to another node; choose a new --dir".
A new folder lacks the old key, so an operator who obeyed would lose the contexts that it opens (OPS-4).

## Cause

`own_identity` in `admin/join.rs` gave one message for another lab's certificate and for an authority whose text differs from the invitation's.

## Fix

If only the authority differs, `join` names that file, and says to replace it with another node's copy if it is damaged, and to keep the rest of the folder. The invitation is not used up.

## Tests

The quick test is `join_names_a_damaged_authority_and_goes_on_once_that_is_mended`, and the probe is `join_calls_a_damaged_folder_another_nodes`.

## Cost

The operator must still mend the file. `join` does not check who signed `node.pem`, so it cannot tell a damaged file from another mesh's.
