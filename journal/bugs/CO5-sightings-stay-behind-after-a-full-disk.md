# CO5: After a withdrawal on a full disk, a lab stays out of all sightings although the disk has room again

It is fixed. Found in 0.5.0 by the tester of the core.

## How it shows, and why

- **Promise.** `promises.md`: "Five seconds after a fault ends, its labs are covered again" (LIV-1, LIV-6). `unidentified.md`: the other deposits of the dropped file "come back once there is room". OPS-9.
- **It takes** one ordinary fault: the disk has no room for a new file of unidentified spectra while a deposit is erased. A withdrawal or a replacement is the natural way to make room.
- **What happens.** Of eight labs with 1,500 spectra left, two never came back: they were `behind` for every sighting, with `/healthz` at 200 and `status` at 0, and made no try at all. One such lab was watched for 330 s. Only the next deposit, or a restart, ends it.
  The other six came back 28 s after the disk had room. That wait grows with the fault, up to 300 s.
- **Cause.** `DiskIndex::retain` (`crates/index/src/disk/mod.rs`) drops the whole file, and raises no alarm. If the eraser does that (`purge_index` in `crates/lab/src/driver/effects.rs`), `tend_forever` (`crates/lab/src/chores/unidentified.rs`) has already gone back to sleep, and wakes only for a change of `searchable` or for damage.
  If the chore does it itself, it backs off from 1 to 300 s, and during that pause it does not listen to `searchable` either.

## Fix

A dropped file raises the alarm that damage does, which wakes the chore. After a failure only merges back off. A deposit that the index lacks is tried again after a second, and as long again as the last try took.
While the last try has failed, `/healthz` and `status` say that the node is behind for sightings, and why.

## Tests

`a_purge_that_cannot_write_drops_the_whole_file` requires the alarm, and `a_deposit_that_could_not_be_added_is_reported_until_a_try_without_merges_adds_it` the report.
Only the probe holds the pauses. In it all eight labs are back within a second.

## Cost

While the disk stays full, the tries take up to half of one thread of low priority. A deposit whose indexing takes longer than five seconds is back only after that time.
