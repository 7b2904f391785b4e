# A16: withdrawn data stayed on the disk of a healthy node

Found by the testers of 8bd944f.

## How it showed

After one failed unlink in `index/`, the node logged `erased a withdrawn deposit`, stayed healthy, and kept the peptides and peaks until it
restarted (`checks/probes/removals/index_keeps_withdrawn_deposit.py`, `checks/probes/removals/withdrawn_index_file_called_erased.py`). After one failed sync of `log/`, a
copy from a peer stayed there for as long (`checks/probes/removals/failed_copy_is_never_erased.py`).

## Cause

The index only logged a failed unlink. The log erased only the files that it had listed, and listed a file only after the sync.
The same mistake was in a third place: a draft, which is a whole upload or copy, hid the failure of its own removal.

## Fix

No file is forgotten until it is gone.

- The index and the drafts each keep a list of the files that would not go. An erasure succeeds only once those lists are empty, whichever
  merge, restart or upload left the file. Until then the node tries every 5 s, and `/healthz` says why. With no erasure under way it tries every 20 s.
- If the sync fails after a new file got its name, the log removes the file again. If that fails too, it lists the file as unreadable. The node
  then looks at it every 20 s, and erases it if it was withdrawn.
- Erasing looks at the folder, and not only at the list of files.

## Tests

- `a_purge_fails_for_as_long_as_a_file_with_the_deposit_cannot_be_removed`, in `index/tests/index/storage.rs`.
- `whatever_a_failed_deposit_leaves_is_known_and_is_erased` and `a_file_that_came_back_behind_the_librarys_back_is_erased_and_the_folder_synced`,
  in `library/src/tests/crashes.rs`. The simulated disk can now fail an unlink.

## Cost

The node does not know what a leftover file holds, so any one that will not go fails `/healthz` after the next withdrawal.
At a start, there is one look at the folder for each deposit that was ever withdrawn.

## Review

The three probes pass. The unlinks in `index/` and `drafts/` were not synced, so a power cut could bring back what had been called erased,
until the next start. An erasure now ends with a sync of both folders: `an_erasure_ends_only_when_no_power_cut_can_undo_it`.
