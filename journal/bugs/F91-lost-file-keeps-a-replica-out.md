# F91: a lost file and one replica that was down kept another out

Found by the reviewer of an earlier fix.

## How it showed

In the review of [E5](E5-directory-outgrows-memory.md). Five replicas were restored from a backup that lacked a file, and one was stopped. Another, started on an empty disk,
never caught up, and the lab was never asked for the file. A former lab's file stays lost, so such a directory could never again have spared two.

## Cause

A file counted as lost only once *every* other replica had said that it had none. Until then no snapshot was installed.

## Fix

It counts as lost once a majority have none and the others are silent. The replica goes on asking those, and fails its `/healthz` until it has the file.

## Tests

`five_replicas_that_lack_a_file_can_still_spare_two` in `directory/src/tests/lost_files.rs`.

## Cost

A lab may give back a volume, without its names, that a replica which is down still has.

## Review

It was reviewed by reading. A replica that lags also says that it has no file, so with three replicas, one failed call to the only holder is enough to install a snapshot without it.
That loses nothing: no file is removed, the replica goes on asking, and whatever a lab gives back must fit the running hash. But the replica then votes while it still lacks the file.
So wait for its `/healthz` before you empty the next replica's disk.

A second review asked whether that vote breaks a promise, and found by reading that it does not. A vote and an acknowledgement concern the log alone, and applying an entry reads no file.
Whatever needs the file is fetched from another replica, or refused. If the replica had only lagged, then a majority without it acknowledged those records, and each of them has the file, or the entries from which it will write it.
If its disk had been emptied, it stays unrepaired until its `/healthz` answers 200. To lose the holder's disk meanwhile is a second unrepaired disk, and even then the lab gives the records back.
