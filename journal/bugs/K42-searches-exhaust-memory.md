# K42, X10: Searches took a lab or a gateway past its memory

They were found by independent testers of the known issues and of stress.

## How it showed

- K42: a full lab with a limit of 250 MB reached 426 to 496 MB under 256 wide batches from 16 gateways.
- X10: while the directory had no majority, 120 requests of 1 MiB with unknown names in `labs` took a gateway past 768 MB.

## Cause

A lab's pool counted jobs, and not bytes. Costly jobs take turns part by part, so all of them held most of their hits at once. Nothing counted the replies that waited for the link.
A gateway counted the parsed names only after it had waited for the directory.

## Fix

A costly job claims its usual size before it is queued, and more as soon as its hits outgrow that (`lab/memory/searches.rs`). A long reply keeps the claim until it leaves.
All claims together get half of the memory that deposits must leave free, and no researcher may hold more than is left for others. Otherwise the lab is `overloaded` for that batch.

The first idea was to claim the largest size. With the longest texts that is 40 MB for one wide batch, so a small lab would have taken none. Claiming only as hits are found would let all jobs fail halfway.

A gateway claims the names before any wait. A body of 32 MiB could hold 8 million of them, so `api/body.rs` now counts a body's texts before it is parsed.

## Tests

`lab/serving/search_job/tests/waiting.rs`, and the tests in `node/gateway/selection.rs` and `api/body.rs`. In `costly_searches_pass_the_reserve.py` the lab now takes 87 MB, of which 63 at rest.
`parsed_bodies_outgrow_a_gateways_memory.py` stages X10.

## Cost

A lab refuses costly batches that it used to queue: beyond about 10 of the widest for one researcher at the smallest lab, and 32 at one with 1 GiB or more. A body with over 200,000 texts gets 413.
The hits of the part that a thread is searching, and those of ordinary jobs, are not claimed.
