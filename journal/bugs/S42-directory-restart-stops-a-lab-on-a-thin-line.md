# S42: After a restart of the directory, an old lab on a thin line could not deposit

An independent tester of the core found it. It came from [the fix of S10](S10-lost-disk-forgets-a-barred-file.md), and was never released.

## How it shows

A lab with 2,100 withdrawn digests had 0.12 Mbit/s. After the replicas restarted, its deposits and withdrawals got 503 for good.

## Cause

It sends those digests again in each era, 64 KiB to a call. A long request shows its sender no progress, so it was given up and sent again, and other calls timed out behind it.

## Fix

Once a long request on a link has had no quick reply, the next gets a second for each 8 KiB, up to a minute. So do the calls behind it. That holds for every call to the directory. Smaller calls would have slowed every restore, and giving the first request that time would have slowed the turn from a stalled replica. The cost is that this turn can take longer the second time. `a_long_request_gets_the_time_to_cross_a_thin_line` is the quick test.

## It came back before 0.5.0

Its probe failed in all seven runs, and passed in all four of 0.4.0. We had guessed that a long reply on one link starved the calls on the others, and meant to share its grace among them.
A trace of every call showed otherwise. The simulator does not even share a thin line among links.

- A withdrawal now leaves about six bars, where it left one. So the node had at least seven pages of 64 KiB to send again, at 4.4 s each.
- It also read them all, to notice a policy that it lacks ([W230](W230-node-without-peers-ignores-a-noted-block.md)). The simulator hands such a reply over whole, so it was given up after 2 s, and the short calls behind it too. That took the first 23 s.

**The rule: a running node moves only the bars that the other side needs.**

- Before it sends 256 or more, it asks for the directory's hash of each stretch of 64, and leaves out those that agree in its era (`BarSums`). That costs 2% of their bytes. A write that has failed half way also goes on where it was.
- For its policy, it reads only the two kinds of mark that concern it (`BarsUpTo`).

The lab now takes a deposit and a withdrawal 3.1 s after the replicas are well, where it took none within 45 s. We did not time the two halves apart.

## What is left

A node that starts still reads all its bars, and a directory on empty disks must be sent them all. For 2,000 withdrawals on such a line that is half a minute.
A replica of 0.4.0 knows neither call, so it is sent all bars, and gives a whole page for each kind.

## Tests

The probe `directory_restart_stops_a_lab_on_a_thin_line`, and `crates/directory/src/tests/bars.rs`.
