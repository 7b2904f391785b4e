# Z9: In a lab of mixed releases, a revived run could get its receipt with one copy

A second tester of the fixes of replacements found it. It came from the fix of S1, and no release has it.

## How it shows

A new node withdraws a run. `--replace=1` goes to a node of 0.3.0, while the directory stalls for 11 s. The new peers confirm their copies, and erase them 10 s later.
The receipt then comes with the file on one disk.

## Cause

A revival by 0.3.0 looks like a replacement that the withdrawal has barred. Only a timer stood between a peer's word that it keeps a file and the erasure of that file.

## Fix

A node learns from each link's version whether the peer runs 0.3.0. It discards a file only after every such peer has said that it is saving nothing, and has given all its records. A peer that has not answered since the start counts too, unless a newer node has marked the file.
While it waits for those words, the node refuses offers of that file.

Waiting for every peer would never end, since each of two newer nodes would wait for the other's copy. Keeping every unmarked file would leave an abandoned upload of 0.3.0 on the disks for good.

## Cost

While a node of 0.3.0 is down or busy, a withdrawn run's unfinished replacement stays on its peers' disks. It is not searched.

## Since 0.5

Nodes and administrators' commands of 0.3.0 can no longer connect: see [dropping 0.3.0](../dropping-0-3-0.md). The probe `nodes_of_a_dropped_release_are_refused` shows it.
