# F1341: a watched copy is saved beside a deposit by hand that is under way

It was a known limit, which the fix of [F930](F930-watch-doubles-a-run-deposited-by-hand.md) had left.

## How it shows

A curator deposits a run by hand. Before that has its number, `lab watch` sends a renamed copy. Both were saved, so the run was searched twice.

## Cause

The lab compared a watched file only with the deposits in its ledger. An upload that was being received or indexed was not there, nor was a saved file that waited for a peer or the directory.

## Fix

A watched file waits for every upload that the node had begun to receive by then (`curators/arrivals.rs`). After 10 s it gets 503, and the watcher sends it again.
The node then reads the directory, for what the lab's other nodes have saved. It also compares the file with those on its disk that have no number, and gives 503 for a copy of one.

One lock around all saving would be simpler, but a waiting copy would hold up every deposit by hand behind a large one. Now only watched files wait. The price is that a long upload delays them until it ends.

A deposit by hand that comes *after* the watcher's is not compared, [by design](../copies-by-their-spectra.md). One that is still on its way to *another node* of the lab counts as coming after.

## Tests

Both in `cli/tests/custody/racing_copies.rs`.

Tried by somebody who did not write it: of six copies sent to one node at once, one was saved and five got 409. A copy sent to the other node after the receipt got 409 too.
An original and its copy that were sent to two nodes at once were both saved, since a node waits only for its own uploads. The known issues say so.
