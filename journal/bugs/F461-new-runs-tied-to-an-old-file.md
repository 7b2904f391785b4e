# F461: `lab watch` tied new runs to an old file, and one withdrawal then held back all later ones

Found by a tester of the clients' fixes. The fix of [F430](F430-renamed-run-in-another-format.md) caused it.

## How it showed

Each day's run came as `qc.mzML`, beside yesterday's `qc.mgf`, and was then renamed. Once Monday's was withdrawn, every later one was left as withdrawn.
Even without that, a new run that had lain beside an old one was left as its copy (`checks/probes/watch/watch_ties_new_runs_to_an_old_file.py`).

## Cause

Any two files that lay side by side under one name were one run, for good, and so were their neighbours.

## Fix

They are not linked if their precursors show two runs (`watch/precursors.rs`). Two signs must agree: most of the scan numbers that both have are
more than 4 m/z apart, and neither file has half of its precursors in the other, to 0.0001 m/z.

That could err either way: [F481](F481-runs-without-scan-numbers-stay-tied.md) and [F482](F482-altered-copy-taken-for-a-new-run.md).
The limits were tried on made-up runs only.

## Tests

`a_new_run_that_lay_beside_an_old_one_is_deposited_under_its_own_name` in `operating/watched_folder.rs`, and
`only_other_precursors_at_the_same_scans_show_another_run` in `watch/precursors.rs`.

## Cost

Files that share a name are parsed, and not only hashed, whenever they are noted.
