# AS11: On NFS, a power cut leaves spectra that no withdrawal erases

It is open. Found in 0.5.0 by a reading of what we depend on.

## How it shows, and why

- **The code** says that a spill can outlast neither a crash nor a withdrawal (`index/src/sort/spill.rs:14`). Segments on the disk and files of pages are removed while they are open, too. A start removes only the endings that it knows (`index/src/folder.rs:74`, `disk/folder.rs:47`).
- **Outside,** `tempfile` falls back to making and removing a name where `O_TMPFILE` is refused. An NFS client renames an open file to `.nfsXXXX` in place of removing it, and that stays if its machine dies.
- **Harm.** After a power cut during a rebuild, such files hold peaks, and no later withdrawal reaches them. No guide says that `data_dir` must be local.
- **Fix.** Remove `.nfs*` from the index's folders at a start, or warn of such a `data_dir`.

## Tests

There is none yet: it was only read, and needs NFS.
