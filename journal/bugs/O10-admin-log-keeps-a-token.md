# O10: `admin log` kept a working token

It was found by an independent tester of the operator's tools.

## How it showed

An administrator gave a leaked token to `revoke-researcher` in place of a name. The command failed, the token went on working, and `acts.jsonl` had it twice.

## Cause

The log takes every argument and the error. A comment said that no secret is ever an argument, which holds only for commands that are typed rightly.

## Fix

`ActLog::note` hides every run of over 32 hexadecimal digits, so it also covers a curator's token, and one that was copied in part. `admin log` hides them in old lines too, and names the researchers whose tokens it found.
It does not rewrite the file, since backups have the token too, and only replacing it helps.

The same slip in `add-to-group` or `add-researcher` made the token a name that others see. So every `admin` command now refuses an argument that is a token which the folder has given, and says whose it is. No other command stores its arguments.

## Tests

`no_token_reaches_the_file` in `admin/src/acts.rs`. It is staged by `admin_log_keeps_a_token.py`.

## Cost

A digest in an argument is hidden too.
