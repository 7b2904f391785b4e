# V10: After a restore, a repeated sheet succeeds but its token stays dead

An independent tester of the directory's fixes found it. It is a gap in [the fix of K35](K35-revoked-person-comes-back.md). It is open.

## How it shows

`add-researcher` is followed by a sheet with `--replace`. After a restore both are repeated, with no warning. The sheet's token gets 401, and only the one that the repeated first command printed works.

## Cause

The repeated `add-researcher --replace` revokes every token in the folder, the later sheet's too. The sheet does not look whether its saved token has ended, since that person is listed.

## Tests

The probe `repeated_sheets_token_stays_dead` is expected to fail, and its control to pass.
