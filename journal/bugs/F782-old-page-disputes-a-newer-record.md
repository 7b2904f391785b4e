# F782: an old page of the directory disputed a peer's newer record

Found by the lab's simulation, in seed 23,036,437. It came with the fix of F639, and was in no release.

## How it showed

A node read the directory, and waited for its peers. Meanwhile the directory was restored, and a peer gave one of the page's unpublished numbers to another file.
The node took that record, compared it with its old page, called itself `damaged`, and refused a curator with the advice to settle. Its next read would have ended that. Nothing was lost.

## Fix

A dispute counts only if the ledger had the record when the read began. Otherwise the node reads again.

## Tests

`an_old_page_of_the_directory_disputes_no_newer_record_of_a_peer` stages it, with the node paused at each of twenty moments of its start. It fails without the fix.
