# TC2: A node that lagged confirmed a file's withdrawal, and the file stayed searched

Found in 0.5.0 by the tester of the core.

## How it showed

One node of three was down or cut off while a withdrawn file was revived. `DELETE /v1/files/DIGEST` reached it as it came back, and got 200. The file's spectra stayed in `complete` answers.

## Cause

`withdraw_file` looked for the file's latest reading before anything had read the directory or a peer.

## Fix

`Removal` looks for the later readings after each of its reads. With the fix of [TC1](TC1-repeated-withdrawal-erases-a-revival.md), every node answers 409 and names the revival.

## Tests

`lagging_node_confirms_a_withdrawal_that_leaves_the_file`, also with `cut`. The tester's version required a 200. It now takes that 409 too, and fails on any 200 that leaves the file searched.
The simulation has `a_files_withdrawal_names_its_live_revival_even_at_a_node_that_has_missed_that`.

## Cost

None beyond that of TC1.
