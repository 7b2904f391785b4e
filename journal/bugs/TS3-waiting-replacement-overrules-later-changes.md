# TS3: A replacement that waits for its lab erases a later deposit, and overrules a keeping or a correction

Found by the tester of the fixes of replacements and withdrawals.

## How it showed

It takes one ordinary fault: the command cannot reach the lab when it begins, and goes on trying.

Each of these changes is confirmed while the command prints `trying again`. The command then exits with 0.

| The probe's argument | The command | Meanwhile | In the end |
|---|---|---|---|
| `replacement` | A bare `--replace` of deposit 1's own files | Deposit 2 replaces 1, with a receipt | Deposit 2 is withdrawn, although nobody named or saw it |
| None | `--replace=1` | Deposit 1 is kept | It is replaced |
| `correction` | `--replace=1 --disease=Ebola` | The disease is removed | The disease is back |

0.5.0 has all three too.

## Cause

If the first question fails, `seen_for` in `crates/cli/src/commands/deposit.rs` asks again after the conversion. `without_withdrawals` blanks only the tag, so `deposits` and `kept` are those of the later time. `context_version` also tries until the lab answers.

## Fix

`Start::of` asks each node once, before anything else. Without an answer, the command sends no counts and no version, so it gets the rule of the first state.

## Cost

If no node answers that question, a bare `--replace` is refused, as is one of a deposit that was ever kept or corrected. The command says to run it again.

## Tests

The probe [`replacement_that_waits_for_its_lab_overrules_later_changes`](../../checks/probes/removals/replacement_that_waits_for_its_lab_overrules_later_changes.py).
