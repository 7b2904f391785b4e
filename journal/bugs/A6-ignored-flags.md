# A6: `withdraw 1 --lab lab-0001` erased another lab's deposit

Found by the testers of 8bd944f.

## How it showed

With one lab's address and token in the environment, `--lab` named another lab, and the first lab's deposit was erased.
Beside `--mesh`, a `--url` was ignored too. `checks/probes/removals/withdraw_hits_other_lab_than_named.py` shows both.

## Cause

`--lab` was read only with `--mesh`, and `--url` and `--token` only without it. They could not be refused, because clap gave
a value from the environment in the same way as one that was typed.

## Fix

`cli/connection.rs` reads the environment itself, and only for what was not typed. A typed flag is obeyed or refused:

- `--lab` and `--researcher` without `--mesh` are errors, and so is `--token` with it.
- With `--mesh`, `--url` chooses among that lab's nodes or that mesh's gateways. Any other address is an error.
- `--mesh` replaces `SPECTRAMESH_CA` too, as the guide has always said.

## Tests

`a_flag_that_names_a_lab_or_a_node_is_obeyed_or_refused`, in `custody/naming.rs`.

## Cost

A script that passes a flag which was ignored now fails, with an error that names the flag.

## Review

The probe passes. By reading, no mix of flags and environment lets a typed flag be ignored.
