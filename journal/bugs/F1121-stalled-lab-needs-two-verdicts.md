# F1121: batches wait for a second verdict on a stalled lab

Found in the traces of 2,000 labs.

## How it shows

After a lab stalls, the batches of the next 900 ms wait for it, where the promises say half a second. Among 2,000 labs, 23% of all batches ran to their cut-off.

## Cause

A leaf's verdict counted only if its twin had already called the lab late. If the twin said so a moment afterwards, the regional waited for the twin's own verdict.
A leaf also called a lab late only in the requests that it owed at the moment when it became suspect.

## Fix

The regional remembers the verdict. A leaf calls a suspect lab late at once in each new request. [The figures](../patience.md#the-wait-among-2000-labs).

## Tests

`a_leafs_verdict_stands_as_soon_as_its_twin_calls_the_lab_late` and `a_lab_that_is_overdue_already_is_called_late_at_once` in `search/tests/search/extra_work.rs`. Both failed without the fix.
