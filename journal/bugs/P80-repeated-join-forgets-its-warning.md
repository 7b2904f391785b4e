# P80: A repeated `join` exits with 0 although the old key's revocation is not confirmed

An independent tester of the fixes for `join` found it. It is a gap in [the fix of P70](P70-replaced-machine-is-covered-across-a-cut.md). The lost warning is mended, and the repeat is open.

## How it shows

In P70's cut, the restored folder had no `node.toml`, and `--token-file` named the file with the old token. `join` exited with 1, and said to repeat it with another file. The repeat exited with 0, and neither warned.
The cut-off gateway covered the lab without its new deposit, and gave a withdrawn hit to a blocked researcher (BRIEF-2, FRESH-1). Any repeat after an exit with 3 gives 0 too.

## Cause

`cli/commands/join.rs` saved the token before it warned, and a refusal of the file ended the command. `admin/join.rs` answers a repeat without asking the registrar.

## What is mended

`join` warns before it saves the token. That costs nothing. If the file is refused, it still exits with 1.

## What is left

A repeat gives no warning and exits with 0. No fix has been tried. `join` could keep a mark in the folder while the revocation is unconfirmed, and ask the registrar again. A repeat that starts the node must still do so if the registrar is down.

## Tests

`join_warns_of_a_silent_gateway_even_if_it_cannot_save_the_token` and the probe `refused_token_file_hides_joins_warning` pass.
The probe `repeated_join_forgets_its_warning` is expected to fail, and its control to pass.
