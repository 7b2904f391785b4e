# M6: An unfinished database is saved short by HTTP

Found by the developer of [its first fix](X1-damaged-database-is-saved-short.md), and it was taken for an inherent limit.

A database in WAL mode was uploaded by plain HTTP while its writer was open. The lab saved it without the entries of its `-wal` file, and only warned.

## Cause

The bytes are a sound, earlier state of the database, so the lab cannot tell it from a closed one.

## Fix

The header shows WAL mode, so the lab answers 428 until the upload says `closed=true`. The commands and Python look for the `-wal` file themselves, and need no flag. Nor does a repeat or a restore.

## What it cost

A script that uploads closed databases in WAL mode must add the parameter.

## Tests

- The probe [`open_blib_is_saved_short_by_http`](../../checks/probes/readers/open_blib_is_saved_short_by_http.py)
