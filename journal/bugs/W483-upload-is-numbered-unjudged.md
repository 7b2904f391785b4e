# W483: An upload whose record was lost meanwhile got a number without being compared

Seed 30,230,231 of the plan with copies found it. It needs one restore of the directory, and could revive a withdrawn scan or double a live one. No release has it.

## Cause

A file was recorded, and the directory went back and gave its number to another. A node that had not heard of that was sent the file again. It found the record, and so did not compare the scans.
While that upload waited, the node gave up the record, and the upload asked for a new number with no condition. So it passed by the check of [W340](W340-displaced-file-revives-a-run.md).

## Fix

An upload that was spared the comparison by a record is judged again if the ledger loses that record.

## Tests

`an_upload_whose_record_is_lost_meanwhile_revives_no_withdrawn_scan`.
