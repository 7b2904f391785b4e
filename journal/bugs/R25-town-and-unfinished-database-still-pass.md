# R25, M6: A town passes for a country, and an unfinished database is saved short by HTTP

They are what the fixes of [R3](R3-sdrf-publishes-a-town.md) and [M6](X1-damaged-database-is-saved-short.md) left, as their developer recorded. They are open.

| Id | How it shows | Cause |
|---|---|---|
| R25 | An SDRF's place `Lebanon, NH` gives the country Lebanon, with no warning | `context/src/place.rs` accepts a cell of which exactly one part names a country |
| M6 | A database in WAL mode is uploaded by HTTP while its writer is open. The entries in its `-wal` file are lost. The commands and Python refuse such a file | The lab gets only the main file |

## Tests

R25 has the case `sdrf-town-named-like-a-country`, which `testdata/file-cases/open.txt` lists as expected to fail.
M6 can have none that a fix would pass, since the bytes that the lab gets are a sound, earlier state of the database. To refuse every file in WAL mode would refuse closed ones too.
