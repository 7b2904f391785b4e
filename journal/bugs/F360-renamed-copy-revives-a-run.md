# F360: `lab watch` deposited a withdrawn run again from its renamed copy

Found by a tester of the clients.

## How it showed

A run lay in the folder as mzML and as MGF. It was deposited from the mzML, and withdrawn. The mzML was archived, the MGF and its table were renamed,
and `lab watch` deposited them. Without the withdrawal, that made a second deposit of the run (`checks/probes/watch/watch_revives_run_from_its_renamed_copy.py`).

## Cause

Only the name tied the copy to the run. The state linked the copy's bytes to the deposit that it would have made, and not to the one for whose sake
it was left. A copy that lay beside the preferred format was never read at all.

## Fix

A file stays a part of each run whose name it has had. `lab watch` notes the digests of every copy that it leaves, before it sends the run itself.
When it judges a file, it asks about all the names under which it has seen that content (`watch/state/mod.rs`).
[F430](F430-renamed-run-in-another-format.md) and [F431](F431-new-run-taken-for-a-copy.md) corrected this rule.

## Tests

`a_copy_in_another_format_is_known_under_a_new_name` in `operating/watched_folder.rs`. It renames the files while `lab watch` is down.

## Cost

- Each copy is read once after each start. The state's file has one more entry for it, in the same format.
- A new run that came under the name of a withdrawn one cannot be told from a copy. It was always left, and now renaming it no longer helps. Use `deposit` for it.
