# W221: A replacement could not be undone

A tester found it on real processes, with no fault.

## How it showed

Table B replaced table A by mistake. A with `--replace=2` was told to add `--revive 1`, and with both flags it was told the same again. `--revive 1` alone was told to add `--replace=2`.
The only way back was to withdraw B first, which left the run unsearched and lost its context. 0.4.0 refused too, and advised changing the file.

Files that were a live deposit already, and named another with `replace` and its digest, were told to add that digest (W222).

## Cause

`judge_upload` in `lab/machine/verdict/mod.rs` counted `revive` only if the upload named no deposit to replace.

## Fix

The two flags together replace the searched reading with the earlier one, in one step and with its context. The refusals name that command, or the deposit that the files are.

## Tests

The probe `replacement_cannot_be_undone`.
