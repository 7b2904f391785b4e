# Z5: `withdraw` of 0.3.0 stops at a deposit that has been replaced

Found by an independent tester of replacements. It came from the fix of [K12](K12-withdrawal-leaves-the-replacement.md).

## How it shows

Deposit 2 has replaced deposit 1. With the command of 0.3.0, `withdraw 1 2` exits with 1 and names deposit 2, which stays searched. `withdraw 2 1` works, and so does the new command.

## Cause

The lab now answers 409 for a deposit that has a live replacement. The old command stops at its first refusal.

## What we considered

The lab could answer 200 to a client that states version 0.3.0. But that client sends the same first request for `withdraw 1 2` as for `withdraw 1` when it got no list in time.
So the lab would again confirm a withdrawal while the run is searched, which is K12 and is worse than a failure that says what to do.
Withdrawing the replacement too would erase a deposit that the curator has not named.

## Since 0.5

A lab now refuses every change that a command of 0.3.0 or earlier asks for, except a restoration: see [dropping 0.3.0](../dropping-0-3-0.md). The probe `commands_of_a_dropped_release_change_nothing` shows it.
