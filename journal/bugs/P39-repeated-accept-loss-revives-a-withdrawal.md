# P39: Repeating `admin accept-loss` accepts a new loss unasked

An independent tester of the operator's tools found it. It is a gap in [the fix of K3](K3-forgetful-lab-is-covered.md). It is open.

## How it shows

After a second restore from one backup, the administrator repeats the logged commands. `accept-loss` then accepts a lost withdrawal that it was never meant for, and that deposit gives hits again.

## Cause

The command names no loss, and accepts all that are open.

## Leads

The guide now says not to repeat it. The command could name the loss that it accepts, and the log could keep that name.

## Tests

The probe `repeated_accept_loss_revives_a_withdrawal` is expected to fail, and its control to pass.
