# E15: an old policy took no block, and a full log of searches dropped new ones

Found by the testers of 8bd944f.

## How it showed

Once a policy had ever named 30,000 researchers it took no new name, although it was empty (`checks/probes/upgrades/old_names_forbid_a_new_block.py`).
A log that had its 90 days deleted the searches that were made while the clock was further back than that, in the same call that
saved them (`checks/probes/operating/search_log_loses_searches_when_clock_is_back.py`).

## Cause

Removed names were remembered for good. The log kept the 90 days with the highest dates.

## Fix

A removal is remembered so that it can outweigh what another node decided without knowing of it. Above 15,000 names, an edit
forgets each removal that every peer has saved, provided that this node has all those peers' edits. The removed entry cannot
come back from an old file, because its edit is still known to have been seen.

The log now lists its days in the file `searches/order`, as they are written, and keeps the 90 that were written last. Days of
earlier releases come before those, by date.

## Tests

`names_that_were_removed_long_ago_leave_room_for_a_block` and `a_removal_is_forgotten_only_when_it_has_nothing_left_to_outweigh`
in `lab/tests/lab/policy.rs`, and `a_full_log_keeps_the_searches_that_are_made_while_the_clock_is_back`.

## Cost

One more small write a day. A lab can still reach the limit if it names 15,000 new researchers while one of its nodes is down. The error then says to reconnect that node.

## Review

Both probes pass. By reading, a removal that was forgotten cannot be undone by a peer that still holds it, or by one whose file goes back to a backup.
