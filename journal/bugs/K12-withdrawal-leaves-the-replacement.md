# K12: A withdrawal got 200 while its replacement was searched

It was left over from [F841](F841-withdrawal-overlooks-a-replacement.md), and an independent tester of the known issues staged it. 0.3.0 has it.

## How it shows

`DELETE /v1/deposits/N` of a replaced deposit got 200, and so did `withdraw N --yes` if the node gave no list in time. `DELETE /v1/files/DIGEST` missed the replacement of a run that 0.2.0 had converted. The run's hits went on.

## Cause

Only the command followed `replaced_by`, in a list that it read beforehand. The handler of files followed the chain of digests, and not the records.

## Fix

The machine follows [the line](../lines.md) when it enters a withdrawal, and again after the read that confirms it. By number, it answers 409 and names the replacement. By file, it withdraws the whole line.
After a 409 the command goes on with the others, and then tries that one again. Sending the newest first changed the order of `coverage.retired`, which three tests caught. It still reads the list, for nodes of 0.3.0.

If 0.3.0 has left both searched and nothing proves them to be one run, the old one is withdrawn before the 409. Otherwise a mistaken replacement would keep it from ever being withdrawn alone.

## Tests

`they_do_so_too_if_runs_are_replaced` in the lab's simulation failed without the fix, and `scripts/plant-bugs lines` plants the cause again. The probe is `withdrawal_leaves_the_replacement`.

## Cost

A script that repeats the withdrawal of a replaced deposit now gets 409.
