# M6: An unfinished database is saved short by HTTP

**It is open.** A review of 0.5.0 found that what was left can be cured, as [the end of this page](#what-is-still-open) says. The text up to there is older.

It is what [the fix of M6](X1-damaged-database-is-saved-short.md) left, as its developer recorded. It was taken for an inherent limit.

A database in WAL mode is uploaded by HTTP while its writer is open. The lab gets only the main file, so the entries in the `-wal` file are lost. The commands and Python refuse such a file, and the receipt warns of every database in WAL mode.

## Tests

It can have none that a fix would pass, since the bytes that the lab gets are a sound, earlier state of the database. To refuse every file in WAL mode would refuse closed ones too.

## What is still open

To take the file is a choice. Its header shows WAL mode, so the lab can refuse it until the client says that the database is closed.
