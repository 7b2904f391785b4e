# F94: a gateway waits for a file that only a lab which is down can give back

Found by the reviewer of an earlier fix.

## How it showed

In the review of [E5](E5-directory-outgrows-memory.md). It takes three things at once: the directory is restored from a backup that lacks a file of a lab's records,
the administrator has retired a deposit of that lab since the backup, and the lab is down. A gateway that heard of the retirement then did not read the directory, and if it was restarted it searched no lab at all.
It recovered once a node of the lab was started, the file was copied from another backup, or the lab was revoked.

## Cause

A page of changes names retired deposits by number, so a gateway gave its retirements back before it took one. The directory cannot find the number without the file.

## Fix

A gateway now waits for that for 2 s at most, and then reads on while it keeps trying (`directory/change_feed.rs`). A retirement is *unplaced* until a complete page has listed it, or the directory has taken it.
A lab with an unplaced retirement is not asked, and is missing as `unproven`, so no answer is complete without it. The peaks of its hits are refused with 503.
The mark enters and leaves the view together with the page that it belongs to.

To record the retirement without its number would have let the lab be searched with that deposit. To show the lab as suspended would have made answers without it pass for complete.

## Tests

`a_gateway_reads_on_without_the_one_lab_whose_retirement_waits_for_the_file` in `directory/tests/lost_files.rs`, and `a_lab_with_an_unplaced_retirement_is_missing_whatever_it_would_say` in
`crates/search/tests/search/cut_off_gateway.rs`. `checks/probes/storage/lost_file_blinds_gateways.py` is the first scene.

## Cost

A gateway keeps a second copy of the retirements that it has read, about 100 bytes each. If giving them back takes over 2 s, other labs whose retirements were lost are `unproven` until theirs are back.

## Review

The directory's test never ends if the gateway waits without a limit, and fails if no lab is marked. Searches, look-ups, `as_of` and peaks were read for a way past the mark, and none was found.
