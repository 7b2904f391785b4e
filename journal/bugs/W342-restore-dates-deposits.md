# W342: A restore gave deposits today's date, which kept their lab out at level 16

A run on several machines found it, whose labs were generated in a mesh at level 16. No release has it.

A node describes a file with today's month, and gave those descriptions to a directory that lacked the records. At level 16 the directory refuses a date, so the lab was never confirmed.
Any lab could get there, if such a directory was restored from before one of its deposits. At level 17 the directory took the wrong date.

## Fix

A record is put back with the date that the ledger has, and a generated file with none. If the directory refuses records that have dates, the node sends them again without, since it may have gone back to before its level rose.

## Tests

`no_deposit_gets_the_date_of_a_restore_or_of_its_adoption`. The simulation's files are now described with a date, as real ones are. The second sending has no test.
