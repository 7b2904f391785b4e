# A18: the daily check of the log read the page cache

Found by the testers of 8bd944f.

## How it showed

A bit of a deposit's file was flipped on the disk, under the file system. Three daily checks passed, and the node stayed healthy.
`checks/probes/storage/daily_check_reads_the_cache.py` shows it.

## Cause

The check read the file as any reader does. In a small lab, a file stays in the page cache from its deposit until the next reboot.

## Fix

Every check of a log file first drops it from the cache (`index/page_cache.rs`). That includes the check at a start, since a node that restarts
each day never comes to the daily one, and the check before a node tells a peer or a curator that it has the file already. The hourly scrub of the index had the same
fault, and has the same cure.

Only Linux offers the call. A cache below the file system, in the disk or in a hypervisor, is out of its reach.

## Tests

`every_check_finds_rot_on_the_disk_while_the_cache_has_a_good_copy`, in `library/src/tests/corruption.rs`, on a simulated disk whose damage shows only once
a file has left the cache. The real call is tested by the probe, which needs a loop device. The scrub of the index has no such test.

## Cost

Checks now always read the disk: the whole log each day, and the whole index each hour. A restart with a large log is more likely to use all the 2 s
that it has for its first check.

## Review

The probe passes. By reading, the checks at a start, each day, and before a file is vouched for to a peer all go through the one function that drops the cached copy.
