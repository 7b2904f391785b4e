# Z9: In a lab of mixed releases, a revived run can get its receipt with one copy

It is open. A second tester of the fixes of replacements found it. It came from the fix of S1, which needed only a Ctrl-C and so was worse.

## How it shows

A new node withdraws a run. `--replace=1` goes to a node of 0.3.0, while the directory stalls for 11 s. The new peers confirm their copies, and erase them 10 s later.
The receipt then comes with the file on one disk. If that fails before the peers have refilled, the deposit is lost.

## Suspected cause

A revival by 0.3.0 looks like a replacement that the withdrawal has barred. So `Lines::fate` has the file discarded, and a repeated offer does not restart that timer.

## What is left to try

`fate` could withhold a file that lacks the `Meant` mark. But a withdrawal would then never erase an upload that 0.3.0 left unfinished, so it must also know whether a peer still runs 0.3.0.

## Test

The probe `revival_gets_a_receipt_with_one_copy` is expected to fail.
