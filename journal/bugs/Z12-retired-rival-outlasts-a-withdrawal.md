# Z12: A rival that was retired during its run's withdrawal stayed on the disks

The lab's simulation found it. It came from the fix of [Z3](Z3-abandoned-replacement-erases-a-later-one.md), and no release has it.

## How it shows

A curator withdraws one of two rival readings. Before that is answered, the administrator retires the other. The withdrawal is confirmed, and the run gives no hit, but the retired reading's file is never erased.

## Cause

The withdrawal spared the rival when it began, since that was searched. At its end it asked only whether anything was still searched.

## Fix

Its last step also withdraws the readings that have been retired, as its first step does. That costs nothing.

## Test

Seed 2623 of `they_do_so_too_if_runs_are_replaced` failed without the fix. [One entry of the directory](../one-entry-replaces.md) has since replaced that code.
