# CH5: `lab context` that waits for its lab undoes a later correction

It is open. Found by the developer of the fix of [TS3](TS3-waiting-replacement-overrules-later-changes.md). 0.5.0 has it too, by its code.

## How it showed

The command cannot reach the lab when it begins, and goes on trying. A correction from another machine is confirmed meanwhile. The command then undoes it, and exits with 0.
By the code, `lab settle --adopt` likewise takes the files that were set aside while it waited.

## Cause

Both read the lab's list with retries, and take that for what their curator saw.

## A sound fix

Ask once, as `deposit` does. If that fails, correct only a context in its first state, and adopt nothing. A node that has just started gives no list, so scripts that rely on the waiting must then repeat the command.

## Tests

The probe [`correction_that_waits_for_its_lab_undoes_a_later_one`](../../checks/probes/removals/correction_that_waits_for_its_lab_undoes_a_later_one.py) is expected to fail.
