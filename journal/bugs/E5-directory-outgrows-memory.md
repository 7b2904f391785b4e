# E5: the directory outgrew any machine

Found by the testers of 8bd944f.

## How it showed

Every record stayed in each replica's memory and in every snapshot. At the target's 2.9 million deposits a day, 16 GB would have been full within two
weeks, and after a month no replica would have accepted a snapshot (`checks/probes/directory/directory_outgrows_any_machine.py`). A lab's 1,048,577th deposit was
refused for good.

## Cause

A record cannot be dropped, since a lab on an empty disk reads it back, and the state had no other place for it. Applying an entry also
looked records up by digest and by number, so all of them had to be at hand.

## Fix

[The design](../../docs/design/directory.md#where-the-older-records-lie) has the rules. In short:

- A lab's records are sealed into volumes of 1,024, one file each. The state keeps a volume's running hash, the open records, and those that were retired or renamed.
- Applying an entry reads no file. The replica that is asked searches the volumes first, and the entry carries what it found. So a damaged file cannot make
  replicas decide differently, and no lab's search holds up the log. Only such entries seal, so the logs of earlier releases replay as they did.
- A lab sends the running hash up to which it has checked its own ledger, and only later volumes are searched for a repeated file.
- A snapshot is installed only once its files have been fetched and checked. A missing or damaged file comes from another replica, or else from the lab.
- A snapshot may have any size, and a lab may record 16,777,216 deposits.

## Tests

`state/sealing_tests.rs` compares a state that seals with one that does not, over random changes, and takes a lab past the old limit.
`tests/sealed_records.rs` has empty disks, kills during a fetch, damaged files, copies in either order, and a withdrawal stopped at each step. The directory's own tests
have volumes of 4 records, so all its older fault tests now meet volumes too, and their copies of a disk include the new files.
`checks/probes/upgrades/old_records_outlast_their_files.py` does the like with real processes and full volumes.

With 1.5 million records, the leader had 149 MB resident and a snapshot of 35 MB, which is what it had with one million. A year's size is still extrapolated.

## Cost

- The files have format 7. The disk grows by about 100 GB and a million files a year at the target load, and each replica reads them all once a day.
- Memory still grows, by 32 bytes for a volume and by about 200 for each deposit that is retired or withdrawn. A lab that loses the key to its names sends them all
  again, and those stay in memory too. So a lab may withdraw at most 1,048,576 deposits, which is as many as it could have before.
- Withdrawing an older deposit reads one file, and rewrites it on each replica. Renaming one, or giving back its retirement, may read all of the lab's files.
- Each node of a lab asks every 20 s whether a volume is lost. One that it gives back has no names until a node sends them, at its next start.
- The running hash covers a volume's digests. Its names and sizes have only the file's checksum.

## Review

No way was found to lose or renumber a record. Three real replicas held over 300,000 records of one lab, and were killed at random syncs, renames and deletions, each time losing what was not synced.
Meanwhile one had an empty disk, no files of records, or damaged ones, and all were restored beside the files of an abandoned history. Old digests were sent again, and old deposits withdrawn.
After each round every replica gave exactly the acknowledged records, and the withdrawn names had left the disks. The kills were random, so not every step was met.

Five faults of availability were found: [F90](F90-lost-file-blocks-revocations.md), [F91](F91-lost-file-keeps-a-replica-out.md), [F92](F92-restarts-keep-volumes-in-memory.md),
[F93](F93-lab-searches-slow-the-directory.md) and [F94](F94-lost-file-blinds-gateways.md). Three tests in `state/sealing_tests.rs`, named `a_lab_at_its_limit_of_...`, put a state just below
each of a lab's limits, and take it over. The error names the limit, and a repeated call still succeeds. No real lab has been taken that far.

With small volumes, `a_long_ledger_arrives_whole` no longer met the bound on a page of open records, which `a_lab_that_reached_the_old_limit_goes_on` now checks.
It also records most of its deposits in bulk now, since each single one was looked for in every volume.

## When records grew

A record's provenance took it from 72 to 120 bytes in memory, and the probe failed. It allows 121 bytes more at the peak for each record between half a million and 1.5 million.
What grows there is bounded (the log, its spare entries, and the last snapshot beside the next), so the probe mostly sees those fill. The probe was left as it is, and the peak was lowered. All runs were on a busy machine.

| Build | Bytes a record at the peak | Peak at 1.5 million |
|---|---|---|
| 0.2.0 | 75, 91, 118 | |
| With the provenance | 155, 180, 213 | |
| Recent volumes stay encoded | 144 | 435 MB |
| **Also: a snapshot is encoded in place, and the log is rewritten one record at a time** (a debug build; the two were not measured apart) | 37, 57 | 323 and 340 MB |

Boxing the new fields would have passed only because the probe's records have no digests. Keeping spare entries encoded would save about 25 MB more, by estimate, but would encode them under the log's lock. Neither was built.

## When the probe failed at random

On a busy machine it once measured 12 bytes a record in the snapshot, where 8 are allowed. Three more runs gave 4, 5 and 8. A volume stays in the snapshot for a fixed number of revisions after its file is written,
so a slow disk adds a bounded amount, and the probe took that for growth. Three runs up to 3.5 million records showed none: the snapshot had 35 MB at half a million, up to 41 MB at one million, and 30 or 31 MB at the end.
The peak was 373 to 393 MB at one million, and never rose again.

The probe now measures from 0.5 to 2.5 million records, and again over the last million of those, with the same limits for a record. So it no longer judges the rise between 0.5 and 1.5 million alone, while the buffers fill. That was 53 to 135 MB, against a limit of 121. The replica on an empty disk has the same memory as before, for more records.
