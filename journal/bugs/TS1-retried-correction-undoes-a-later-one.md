# TS1: `lab context` undoes a later correction when it tries again

Found by the tester of the fixes of replacements and withdrawals.

## How it showed

It takes one lost reply. From the code, a delayed request does it too.

`lab context 1 --disease Ebola` takes effect, but its reply is lost. A curator sees the disease and removes it, which is confirmed. The first command tries again and exits with 0, and the disease is back.

0.5.0 has it too.

## Cause

The lab rightly answers 412. `correct` in `crates/cli/src/commands/lab/deposit_context.rs` then takes the present version from that answer, and applies its flags again.

## Fix

`lab context` stops at a 412, unless its flags would change nothing in the present context.

## Cost

Of two commands that correct different fields of one deposit at once, one must be run again. [CH5](CH5-waiting-correction-undoes-a-later-one.md) is left.

## Tests

The probe [`retried_correction_undoes_a_later_one`](../../checks/probes/removals/retried_correction_undoes_a_later_one.py).
