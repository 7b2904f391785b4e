# F1011: A moved data folder leaves its index in shared memory

Found by somebody who did not write `shared_memory_dir`, before its release. Withdrawn spectra stayed in memory, though no search saw them.

## How it shows

An operator moves `data_dir` to a larger disk. The node builds a second index, and the first stays until the machine restarts. It doubles the memory in use, and no withdrawal erases anything from it.

## Cause

The index's folder is named after the data folder's real path.

## Fix

The data folder notes that name, and a start under another name removes the former index, unless a node is using it. Naming the index after the node would leave one behind whenever a node got a new name.

## Tests

`a_library_that_moves_leaves_no_index_behind_in_shared_memory`.
