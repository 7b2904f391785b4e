# F1200: A machine whose name was corrected got no key

## How it shows

A description said `m3.exmaple`. After the correction, `admin found` wrote only a `node.toml` for `m3.example`, and left the key in the misspelt folder, which the guide copies to the misspelt host.
A corrected gateway kept the certificate for the wrong name. The command advised revoking the certificate, which needs a directory, and that cannot found itself without every replica.

## Cause

Any unrevoked key under the name counted as the node's, whatever host it had been made for.

## Fix

A key counts only if it was made for the node's hosts. The command names the earlier keys until they are revoked, and the folders that are no longer described. It revokes nothing itself, since the old node may still be serving.

## Test

`checks/probes/operating/corrected_descriptions_and_sheets.py`, which failed so without the fix.
