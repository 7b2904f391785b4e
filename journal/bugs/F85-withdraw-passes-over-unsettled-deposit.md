# F85: `withdraw DIGEST` succeeded, and the deposit appeared afterwards

Found by the reviewer of an earlier fix.

## How it showed

It was found in the review of [A7](A7-old-list.md). A deposit that got no receipt may lie on a node's disk, be in no list, and get its number later.
For its digest, `withdraw` only warned and exited with 0.

## Cause

The command took every digest that a confirmed list lacks for one that a restore had made the lab forget.

## Fix

Before a confirmed list, the node also compares with its peers, and each says whether it holds a file without a number (`lab/machine/requests/catch_up.rs`).
The list is `unsettled` if any node does, if one does not answer, or if a number is not published yet. `withdraw` then withdraws what it finds, and fails
if a digest is left over. A digest that the lab has really forgotten still only gets a warning, so the command can be repeated after a restore.

## Tests

`a_confirmed_list_says_whether_any_node_may_hold_a_file_without_a_number` in `lab/tests/lab/settling.rs`, and
`withdraw_does_not_pass_over_a_digest_that_a_silent_node_may_hold` in `custody/withdrawing.rs`.

## Cost

The message between a lab's nodes has a new field, so upgrade them together. A confirmed list waits up to 1.5 s for a peer that has just fallen silent.
Naming a forgotten digest fails while a node is down or a deposit is being saved.

## Review

The fix missed the plainest case. A curator sent 400,000 spectra and hung up. While the node was still reading them, `withdraw DIGEST` warned and exited with 0, and the deposit was searched a moment later.
A node knew of a file only once it was in the log.

Now an upload counts from its request's head until it is saved, refused or cut off, at the node and in its answers to its peers (`withdraw_does_not_pass_over_a_digest_that_may_be_on_its_way_in`).
Its digest is known only at its end, so naming a forgotten digest fails for as long as any upload of the lab lasts. Digests that are listed are withdrawn all the same.
A request whose head has not reached any node is beyond what a lab can know.

A second review, by reading, followed an upload through each way in which it can end, and found no moment at which it is neither counted nor in the log.
