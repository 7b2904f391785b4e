# TS2: `deposit --replace` of several files erases a deposit that was kept after it began

Found by the tester of the fixes of replacements and withdrawals.

## How it showed

It takes plain use. The window is the time that all earlier files of the command take.

`deposit a.mgf b.mgf --replace` is busy with its first file. A curator calls the second replacement off by keeping that deposit, which is confirmed. The command replaces it all the same. With the files in the other order, it gets 409.

0.5.0 has it too.

## Cause

`seen_for` in `crates/cli/src/commands/deposit.rs` reads `kept` anew for every file but the first, since the command's own files may have kept their deposits. That takes in everybody else's keepings.

## Fix

The command reads the count of keepings once, and adds its own, which it counts from its receipts.

## Cost

If a retry keeps a deposit twice, a later file's deposit that was ever kept is refused, and the command must be run again.

## Tests

The probe [`replacing_several_files_overrules_a_keeping`](../../checks/probes/removals/replacing_several_files_overrules_a_keeping.py).
