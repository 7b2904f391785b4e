# Q9: `withdraw N --yes` of 0.3.0 erased another file after a restore

An independent tester of the fixes for eras and numbers found it. It is a gap in [the fix of K1](K1-bare-number-removes-another-deposit.md).

## How it showed

All disks have gone back, and another file has got the number. The old command erases that file.

## Cause

It takes the digest from the lab's present list, and does not know `first_in_doubt`.

## Fix

That command waits only 5 s for the list if it has numbers and `--yes`, and then sends the bare numbers. Otherwise it waits 15 s.
So a lab sends a list with a number in doubt to a `User-Agent` of 0.3.0 only after 7 s (`lab/curators/bare_numbers.rs`).
As with the new command, a number in doubt is then refused, and an earlier number, a digest and a yes at a terminal are taken.

We worked through two plainer ways, and built neither. Each would stop ordinary work after a mere restart of a whole mesh.

| Option | Why not |
|---|---|
| List the lab as `renumbered` to that command | `lab watch` of 0.3.0 asks for the same list. It would hold each file that states no later start, for good |
| Refuse its `DELETE` of a number in doubt | A withdrawal by digest sends the very same request |

## Limits

The guard rests on the old command's timer, so one that is suspended during those 7 s may still read the list. A proxy must pass the `User-Agent` on.
The bug is still open for a command that mixes numbers and digests, for the command of 0.2.0, and for `lab context N` of 0.3.0, which prints the deposit's name and can be undone. [U92](U92-old-withdraw-of-mixed-names-erases-another-deposit.md) stands for those.

## Cost

At a lab with a number in doubt, `withdraw`, a correction by `lab context` and each file of `lab watch` take up to 7 s longer with the command of 0.3.0.

## Since 0.5

A lab now refuses every change that a command of 0.3.0 or earlier asks for, except a restoration: see [dropping 0.3.0](../dropping-0-3-0.md). The probe `commands_of_a_dropped_release_change_nothing` shows it.
