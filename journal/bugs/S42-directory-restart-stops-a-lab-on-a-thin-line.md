# S42: After a restart of the directory, an old lab on a thin line could not deposit

An independent tester of the core found it. It came from [the fix of S10](S10-lost-disk-forgets-a-barred-file.md), and was never released.

## How it shows

A lab with 2,100 withdrawn digests had 0.12 Mbit/s. After the replicas restarted, its deposits and withdrawals got 503 for good.

## Cause

It sends those digests again in each era, 64 KiB to a call. A long request shows its sender no progress, so it was given up and sent again, and other calls timed out behind it.

## Fix

Once a long request on a link has had no quick reply, the next gets a second for each 8 KiB, up to a minute. So do the calls behind it. That holds for every call to the directory. Smaller calls would have slowed every restore, and giving the first request that time would have slowed the turn from a stalled replica. The cost is that this turn can take longer the second time. `a_long_request_gets_the_time_to_cross_a_thin_line` is the quick test.

## What is left

**It is open again.** Its probe failed in all seven runs before 0.5.0, and passed in all four of 0.4.0. The lab's reads of its deposits time out.
By our reading, the node now also reads those digests in each new era, to notice a policy that it lacks ([W230](W230-node-without-peers-ignores-a-noted-block.md)). Calls to another replica get no time for that long reply, and each failure sends it again.

A lab that starts no longer reads its first page of them twice, or makes a short call beside it. With that the probe passed once in three runs, which may be chance.
The cure that we would try is to let a long reply on any of a node's links to the directory earn time for the calls on all of them.

## Tests

The probe `directory_restart_stops_a_lab_on_a_thin_line`.
