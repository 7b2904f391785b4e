# A9: an old or swapped segment file passed every check

Found by the testers of 8bd944f.

## How it showed

A segment's file from a backup was put back under its old name, which a later deposit now used. The withdrawn spectrum in it became a
hit of that deposit, whose own spectrum was absent from complete answers. Two files that were swapped gave each other's hits.
`checks/probes/storage/segment_file_of_other_layer_is_served.py` shows both.

## Cause

A segment's checksum proved that it was whole, and only its name said whose it was. Names are used again after a restart, and are
the same at every node.

## Fix

Each layer gets a random stamp of 16 bytes, which is written into its header and into each of its segments (`index/stamp.rs`). At a
start, a segment with another stamp is dropped like a damaged one, and its deposits are built again from the log. The header names
its deposits by digest, so an old layer that comes back whole is known for what it is, as before.

## Tests

`a_whole_file_of_another_layer_is_not_taken_under_any_name`, in `index/tests/index/storage.rs`, puts every file of two indexes under
every name.

## Cost

The formats change: segments go from 10 to 11, and layers from 1 to 2. An old segment cannot prove whose it is, so it is not kept.
At its first start each lab builds its index again from its log, at about 6 µs a spectrum, and is not covered meanwhile. Nothing is lost.

## Review

The probe passes, and a lab of two from the last release resumed with its deposit searchable and its withdrawal in force. By reading, a stale
output of a merge that names inputs whose ids are in use again can make a node index deposits anew, but not serve another deposit's spectra.
