# U105: `(K)PEPK(X)` was saved with a loss of lysine

An independent tester of the readers' fixes found it. 0.3.0 has it too.

## How it showed

A library's `(K)PEPK(X)` was saved as `[Lys-loss]-PEPK[X]` (FILE-6). So it was with `(U)`, `(*)` and `(A)2`.

## Cause

The fix of [U79](U79-flanks-are-read-as-modifications.md) knew only twenty residues and the dash.

## Fix

Any capital, a dash or `*` is a flank, and a bare charge may follow it.

## Tests

`any_capital_or_a_stop_may_be_a_flank`, and the probe `rare_flank_is_read_as_a_modification`.

## Cost

After a flank at the start, a last `(O)` is a flank too, and no oxidation. Files with this notation must be sent again with `--replace`.
