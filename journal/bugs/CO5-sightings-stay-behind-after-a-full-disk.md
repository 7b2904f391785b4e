# CO5: After a withdrawal on a full disk, a lab stays out of all sightings although the disk has room again

It is open. Found in 0.5.0 by the tester of the core.

## How it shows, and why

- **Promise.** `promises.md`: "Five seconds after a fault ends, its labs are covered again" (LIV-1, LIV-6). `unidentified.md`: the other deposits of the dropped file "come back once there is room". OPS-9.
- **It takes** one ordinary fault: the disk has no room for a new file of unidentified spectra while a deposit is erased. A withdrawal or a replacement is the natural way to make room.
- **What happens.** Of eight labs with 1,500 spectra left, two never came back: they were `behind` for every sighting, with `/healthz` at 200 and `status` at 0, and made no try at all. One such lab was watched for 330 s. Only the next deposit, or a restart, ends it.
  The other six came back 28 s after the disk had room. That wait grows with the fault, up to 300 s.
- **Cause.** `DiskIndex::retain` (`crates/index/src/disk/mod.rs`) drops the whole file, and raises no alarm. If the eraser does that (`purge_index` in `crates/lab/src/driver/effects.rs`), `tend_forever` (`crates/lab/src/chores/unidentified.rs`) has already gone back to sleep, and wakes only for a change of `searchable` or for damage.
  If the chore does it itself, it backs off from 1 to 300 s, and during that pause it does not listen to `searchable` either.
- **A sound fix.** Wake the chore whenever a file is dropped, and whenever a sighting meets `Lacking`. Back off only for merges, and try a lacking deposit every second or two. Let `/healthz` say that sightings are `behind`.
- **Probe.** `sightings_stay_behind_after_a_full_disk.py` (it rests on timing only for the second half)

## Tests

[`sightings_stay_behind_after_a_full_disk`](../../checks/probes/coverage/sightings_stay_behind_after_a_full_disk.py) is expected to fail.
