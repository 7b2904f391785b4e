# F312: an old upload without a receipt can be deposited a second time

Found by the review of [F196](F196-rewritten-deposit-is-not-restored.md), whose fix left it.

## How it showed

`probes/unrecorded_old_upload_is_duplicated.py` uploads what the command of 8bd944f made of a library with `--fixed-modification`. The node's two peers die meanwhile, so there is no receipt, and then the node dies too.
The peers return, and today's command deposits the same file. When the first node is back, it finishes its upload, and the file is deposits 1 and 2, in two readings.

Nothing is lost, and both are listed under the file's name, so the older reading can be withdrawn. But sending a file again is promised to add nothing.

## Cause

The command looks for the old reading on the lab's list, which has only recorded deposits. The one node that knows of the upload is down.

## Fix

If the lab's list has neither reading and says `unsettled`, the command asks the lab to **supersede** the old reading's digest, and then reads the list again.
The lab answers once that file is listed, or never will be (`lab/src/machine/requests/superseding.rs`).

1. A node that neither holds the file nor knows a number for it writes a mark into its ledger. From then on it does not commit the file, and tells no peer that it has kept a copy.
2. The mark spreads to the other nodes that lack the file.
3. A record needs two nodes. So when all nodes but one have saved the mark, the file cannot get one, and the command goes on. When the last node returns, it stops settling the file.
4. If two nodes hold the file, its record may be on its way. They take no mark and settle it as usual, and the command then finds it on the list.

No deposit with a receipt is at risk. Its holders take no mark, a number counts for more than a mark, and no file is erased.

| Rejected | Why |
|---|---|
| Waiting while the list says `unsettled` | It says so whenever a node is down or receives any upload. A lab of three could then not deposit such files with one node away, even if it never ran the old release |
| Listing the uploads that a node has not yet recorded | It misses the node that is down, and a running node records them within seconds anyway |
| Withdrawing the old digest | It would erase a deposit that gets its receipt between the list and the withdrawal |
| Having the directory refuse the old digest | A restore of the directory would forget that, so the ledger must keep it anyway |

## Tests

The last two tests of `custody/rewritten.rs` stage an upload on one node and on two. `lab/tests/simulation/superseding.rs` runs the usual schedules of faults while files are deposited and superseded at once.
It requires that no superseded file gets a number unless a disk was lost, and that every other promise holds.

The probe's upload had its `SEQ` line after `CHARGE`, and the command of 8bd944f writes it first. So it was another file, which no fix could have known. It now has the bytes that this command was seen to send,
and fails before the fix as it did.

## Cost

- The lab has one more endpoint and one more kind of line in its ledger. The messages between its nodes have version 10.
- The command needs all of a lab's nodes but one for files with two readings. It needs that one too if a running node holds the old upload and has not yet settled it.
- Superseded bytes are refused with 409 for good, whoever sends them. A lab keeps at most 65,536 marks, and after that the command waits for a settled list.
- The old upload stays in `log/` of its one node, which logs its digest. It is never searched or copied. It is no deposit, so withdrawing the new reading does not erase it.
- A node that loses its disk has no marks until it next compares with a peer. If the node with the old upload returns just then, the two can still record it ([F405](F405-emptied-node-forgets-a-superseded-upload.md)).
