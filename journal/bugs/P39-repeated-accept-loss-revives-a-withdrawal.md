# P39: Repeating `admin accept-loss` accepts a new loss unasked

An independent tester of the operator's tools found it. It is a gap in [the fix of K3](K3-forgetful-lab-is-covered.md).

## How it showed

After a second restore from one backup, the administrator repeats the logged commands. `accept-loss` then accepts a lost withdrawal that it was never meant for, and that deposit gives hits again.

## Cause

The command named no loss, and accepted all that were open.

## Fix

The log now has the command with `--loss=WORD`, which stands for just what it accepted, in the era in which that was found. With that flag it refuses any other loss, and says what that is.

## Tests

The quick test is `what_is_lost_again_has_another_name`, and the probe is `repeated_accept_loss_revives_a_withdrawal`.

## Cost

None. A command that is typed without the flag still accepts whatever is lost.
