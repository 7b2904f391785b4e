# F312: an old upload without a receipt can be deposited a second time

This bug is open. It is what the fix of [F196](F196-rewritten-deposit-is-not-restored.md) leaves.

## How it showed

`probes/unrecorded_old_upload_is_duplicated.py` uploads what the command of 8bd944f made of a library with `--fixed-modification`. The node's two peers die meanwhile, so there is no receipt, and then the node dies too.
The peers return, and today's command deposits the same file. When the first node is back, it finishes its upload, and the file is deposits 1 and 2, in two readings.

Nothing is lost, and both are listed under the file's name, so the older reading can be withdrawn. But sending a file again is promised to add nothing.

## Cause

The command looks for the old reading on the lab's list, which has only recorded deposits. The one node that knows of the upload is down.

## Fix

There is none yet. These were thought through:

| Idea | Why not |
|---|---|
| Waiting while the list says `unsettled` | It says so whenever a node is down or receives any upload. A lab of three could then not deposit such files with one node away, even if it never ran the old release |
| Listing the uploads that a node has not yet recorded | It misses the node that is down, and a running node records them within seconds anyway |
| Recording the old reading's digest with the new deposit, so that the directory refuses it later | It is sound, and the one to try. It changes the upload, the directory's records, and the rule that a node never deletes an unsettled file |
