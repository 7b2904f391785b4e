# O32: After a restore of the administrator's folder, `admin found` keeps a key for another host

An independent tester of the fixes for operators found it. It was a gap in the fix of O23.

## How it showed

A mesh was founded with address A, and the administrator's folder backed up. After a change to B and a restore, founding with A again said "keeps its key", and the node's folder had the certificate for B.

## Cause

`admin found` looked the held certificate up in the folder's records, which had forgotten it.

## Fix

It reads the hosts from the certificate itself, and names that key among those to revoke.

## Tests

The probe `restored_found_keeps_a_key_for_another_host`.
