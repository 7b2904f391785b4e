# F420: a backup could undo a removal that was made while the directory ran on empty disks

Found by a tester of the operator's work, by reading. We then staged it.

## How it showed

A researcher was added to a group, and the directory was backed up. It lost all its disks and began again, and the researcher was added to the group and later removed from it.
When the backup was restored, a gateway that had heard of the removal gave them the group again. A suspension of a lab could end in the same way.

## Cause

A directory on empty disks has a new key, and cannot name the exclusions of the one before. So a gateway let any lifting that was new to it end the exclusions that another key had sealed.
That took the key which it heard of last for the later one. But a backup brings back an older key, with its old liftings.

## Fix

`add-to-group` and `reinstate-lab` also record a lifting that names the era in which they were given. Only one of the present era ends the exclusions of another key
(`directory/held.rs`). Each restore begins a new era, so no lifting in a backup does. Repeating the command records a new one, so the removal can still be undone.

Ignoring liftings that the gateway already holds would not do. A gateway that was set up later has never seen the old ones, and a repeated command would look like an old one.

## Tests

`crates/directory/src/tests/emptied_disks.rs` fails without the fix. `checks/probes/removals/backup_undoes_a_later_removal.py` shows it on a whole mesh.

## Cost

Those two commands write a second entry, and keep one more record for each researcher or lab, once in each era. No format has changed.
A gateway that holds an exclusion of another key, and hears nothing from the command until the directory next restarts, keeps to the exclusion until the command is repeated.
