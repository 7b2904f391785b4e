# G7: `admin retire` exits with 0 although a restore has undone it

It was found by an independent tester of the directory, once, under random faults. We have since staged it. It is open.

## How it shows

The directory is killed and restored just after the command's write, before any other node has heard of it. The command exits with 0, and the deposit gives hits for good.

## Suspected cause

`wait_until_heard` (`directory/client/spreading.rs`) takes its cursor after the write, and so in the restored era. It never looks whether the retirement is still there.

## Leads

The command could hold on to the era of its write, and write again if that has changed.

## Tests

`checks/probes/removals/retire_succeeds_across_a_restore.py` is expected to fail, and its control to pass.
