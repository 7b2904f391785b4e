# A12: one flipped bit in `policy.toml` deleted a block at both nodes

Found by the testers of 8bd944f.

## How it showed

A bit flipped in a blocked name at one node. That node answered the researcher, and its next change of the policy deleted the
block at the good node too. `checks/probes/access/policy_rot_spreads.py` shows it.

## Cause

The file had no checksum. It still said that it had seen the block's edit, and a decision that was seen and is not held
counts as replaced.

## Fix

Format 3 of the file has a checksum of its decisions. A node does not start on a file that fails it, and says to restore the
file or to copy a peer's. A file of format 1 or 2 is read as before, and is rewritten with a checksum at once. The rule for
merging stays, because it is what lets a lab forget old removals.

Damage that a file had taken before its upgrade cannot be found.

## Tests

`a_file_of_format_2_gets_a_checksum_and_then_no_damage_changes_its_meaning` flips bits in every byte, and cuts the file at every length.

## Cost

The file can no longer be edited by hand, and earlier releases cannot read it. A node with a damaged file stays down until it is replaced.

## Review

The probe passes. A lab of two from the last release kept its block and its budget, and both nodes wrote the same checksum.
