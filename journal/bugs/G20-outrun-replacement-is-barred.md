# G20: The loser of two racing `--replace` commands can never deposit its files

An independent tester of the fixes of replacements found it. It came with the fix of [S15](S15-replacements-after-a-lost-disk.md), before which that race doubled the run. It is open.

## How it shows

Two `--replace=1` with different tables go to two nodes of three at once. One gets 409, "nothing was deposited", yet it has become deposit 3, withdrawn. Its files then get "this file was withdrawn permanently", whatever `--replace` names, although nobody withdrew them.

## Cause

`line_keeper::judge` ends an outrun record by withdrawing its digest, which is that of its sources. Nothing tells that from a curator's withdrawal.

## Leads

Let `--replace` with the winner's number take those files under their next digest.

## Tests

The probe `outrun_replacement_is_barred_for_good` is expected to fail.
