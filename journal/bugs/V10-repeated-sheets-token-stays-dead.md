# V10: After a restore, a repeated sheet succeeds but its token stays dead

An independent tester of the directory's fixes found it. It was a gap in [the fix of K35](K35-revoked-person-comes-back.md).

## How it showed

`add-researcher` was followed by a sheet with `--replace`. After a restore both were repeated, with no warning. The sheet's token got 401, and only the one that the repeated first command printed worked.

## Cause

The repeated `add-researcher --replace` revokes every token in the folder, the later sheet's too. The sheet did not look whether its saved token had ended, since that person was listed.

## Fix

A revoked token must never work again, so the sheet cannot mend it. It does the rest of its work, and then fails and names those people. A token that a later command has replaced in the ordinary way does not make it fail.

## Tests

The probe `repeated_sheets_token_stays_dead`.
