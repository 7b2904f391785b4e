# P3: a node published another lab's log as its own deposits

Found by an independent tester of the operator's tools, at 124c1e1f.

## How it showed

A node ran for 3 s with its `log/` linked to another lab's, and gave each file there a number. Once the link was mended, the lab was `damaged`.
With the wrong backup restored, the files were searched under the wrong lab's policy, also after their owner had withdrawn them. `checks/probes/storage/lab_publishes_another_labs_log.py` shows it.

## Cause

Only `data_dir` bore its owner's mark, but a link, a mount or a backup moves `log/` alone. A node records every file of its log that has no number.

## Fix

`log/` has a mark of its own, `belongs-to-LAB`, which each start checks and writes (`lab/storage/owner.rs`). `lab doctor` makes the same check. Earlier releases pass over that file.

| Other option | Why not |
|---|---|
| The lab's name in each deposit's file | It would follow a single file too. But it is a new format, which needs a level, and old files would still lack it |
| An extended attribute on the folder | `cp -r`, `rsync -a` and `tar` drop it |
| Recording only files that the node remembers taking | After the loss of the directory and the ledger, a restored log would stay unsearched |

A log without a mark must still open, so a backup that an earlier release made, or files that are copied without the mark, are still taken for the lab's own.

## Tests

`a_log_takes_its_owner_along_also_if_an_earlier_release_made_it`, in `owner.rs`. Seven probes, two tests and the filling of `up` took every file in `log/` for a deposit, and now pass over the mark.

## Cost

One more listing of `log/` at each start, and one empty file in it.
