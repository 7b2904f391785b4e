# G34: A deposit whose withdrawal is lost everywhere is counted, but not searched

The lab's simulation found it. The directory was restored, and a lab gave back its records. Before it gave back its withdrawals too, the lab lost its disks, or the directory was backed up and both went back later.
The deposit was then live again, as it must be once every record of its removal is gone. Answers counted it, but gateways could rule the lab out for its precursors.

## Cause

A lab gives back a retired deposit's record without bins, since its file may be erased. Whoever confirmed the lab later took it that the directory has the bins of all its records.

## Fix

The node first gives the directory a mark for each such record (`lab/machine/directory_gaps.rs`). If a marked deposit is live when the lab is confirmed, the lab gets every bin, and is never ruled out.

| Option | Why not |
|---|---|
| Every bin for each retired record | No lab that has ever withdrawn anything could be ruled out after a restore |
| Send the bins of all unpublished records again with the confirmation | A long restoration publishes as it goes |
| The directory keeps the numbers in its state | It needs a new command and a new record in snapshots, and would hold only from level 17 |

## Tests

`a_deposit_whose_withdrawal_is_lost_everywhere_is_searched_like_any_other`.
