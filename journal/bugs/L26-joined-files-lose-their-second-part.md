# L26: Joined mzIdentML files lost targets, and joined blibs their second part

An independent tester of clients and files found it. 0.3.0 has it too.

## How it showed

After `cat`, a target of the second mzIdentML was left out if the first had a decoy under the same id. Of two blibs, only the first was saved.

## Cause

The mzIdentML reader kept its ids across root elements. The SQLite reader objected only to a file that is too short.

## Fix

Each root element begins afresh. A database is refused if anything but zeros follows the pages that its header counts. The readers of 0.3.0 still take it, so that a lost deposit can be restored.

## Tests

The probe `joined_files_lose_their_second_part` fails without the fix. The crate's test is `joined_mzidentml_files_have_their_own_ids`.

## Cost

SQLite before 3.7 did not count its pages, so what follows such a database is not noticed.
