# P71: `join` wrote over a restored key if the folder had no `node.toml`

An independent tester of the operator's tools found it. The fix of [P50](P50-new-machine-loses-every-context.md) had missed it.

## How it showed

A lab of one node restored what the guide names for a backup, which was not `node.toml`, and joined with `--replace`. It lost the contexts that it had saved since the backup.
`join` also destroyed the key in a folder from `admin certify`. In a folder that was restored under another path, it gave a bare "No such file", or wrote the new key into the old folder.

## Cause

`join` took a folder without `node.toml` for an empty one, and followed the paths in a `node.toml` wherever they led.

## Fix

With or without `node.toml`, `join` refuses a folder with another node's certificate, and notes in `node.former` what a key opens before it replaces that key.
It refuses a new invitation if `node.toml` names another key than the one beside it, and says to correct the paths. No refusal uses up the invitation.

## Tests

The quick test is `join_loses_no_key_that_it_finds`, and the probe is `join_overwrites_a_restored_key`.

## Cost

An operator who keeps the key elsewhere must remove an unused `node.key` from the folder before joining on a new invitation.
