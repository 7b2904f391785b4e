# P61: Repeating `admin log` after a restore, as the guide says, undoes confirmed removals in silence

An independent tester of the operator's tools found it.

## How it showed

After the directory's backup came `add-to-group` and `reinstate-lab`, and later `remove-from-group` and `suspend-lab`. The directory was restored, and both removals came back.
The operator repeated the grants, as the guide says, from a log that lacked the removals. The removed researcher got hits again, and the suspended lab was searched.

## Cause

The directory took a repeated grant for a new act, and lifted every exclusion in force.

## Fix

A replica refuses a grant that would lift an exclusion which was recorded after its own era had ended, since only a restore does that (`directory/state/amendment.rs`). That covers a revoked researcher too. `--lift` ends the exclusion by name first.
The log leaves that flag out, or a repeat after the next restore would lift a removal that is later still.

We first wanted to let a repeat of the removal clear the way, which needs no flag. But a log with a grant, a removal and a grant would then lift a second removal that it lacks.

## Tests

`a_grant_undoes_no_removal_that_came_back_after_a_restore`, and the probe `repeated_grant_lifts_a_later_removal`.

## Cost

Whoever wants to end such a removal needs the flag, even long after the restore.
