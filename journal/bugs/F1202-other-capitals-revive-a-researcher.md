# F1202: A sheet with other capitals let a revoked researcher back in

## How it shows

`ada@hill.example` is revoked. The next export writes `Ada@Hill.Example`, and `--skip-existing` gave that row a token. No lab's block of her old name applies to it.

## Cause

Rows were compared with each other without regard to case, but with earlier names exactly.

## Fix

A new name is a fault of its row if the folder has given it with other capitals. `admin add-researcher` still takes such a name, since somebody types it on purpose. A name that only the directory knows, as after the folder was restored, is still compared exactly. [K35](K35-revoked-person-comes-back.md) has since closed both.

## Test

`checks/probes/operating/corrected_descriptions_and_sheets.py`, which failed so without the fix.
