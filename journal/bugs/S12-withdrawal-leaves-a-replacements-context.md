# S12: A withdrawal left the context of an unfinished replacement on the disk

Found by an independent tester of storage. 0.3.0 has it.

## How it shows

A node died during `--replace`, before it had kept the file. After the run's withdrawal, its disease was still in `ledger`, in plain text.

## Cause

A replacement's context is saved under its own digest before its file. Nothing tied that digest to the run, and nothing removed a context whose file never came.

## Fix

Each node discards the contexts that have neither a number nor a file and belong to [a closed line](../lines.md). The next reading of the same files is known by its digest. For any other replacement, a mark is saved before the context.
A context that 0.3.0 has left under the next digest goes when the run is withdrawn again. One that it left for other files has no mark, and stays.

We did not discard every context without a file. A node that is down may have the file, or may bring the old context back to a later upload. Our first draft let the nodes differ after a revival, which the simulation found.

## Tests

`they_do_so_too_if_runs_are_replaced` in the lab's simulation failed without the fix, and `scripts/plant-bugs lines` plants the cause again. The probe is `withdrawal_leaves_a_replacements_context`.

## Cost

While a node has a context without a file, it hashes its withdrawn digests every 3 s. It waits with that while it is taking an upload.
