# S49: A second restore lets a gateway cover a lab that it was about to find damaged

The lab's simulation found it with seed 1594, when the fix of S43 had changed its schedules. It was not shown on real processes.

## How it showed

A gateway saw one history of a lab. Everything went back, and it saw another, so it withheld the lab. Before the directory had judged that, it was restored to the first history.
The gateway then covered the lab with the second, and said nothing of the lost deposit.

## Cause

`Witness::note` stopped withholding a lab as soon as any page named it. An unconfirmed lab must vouch for what was seen, but it is pinned to only one history.

## Fix

Such a lab stays withheld until it is confirmed, so that the directory can judge, or until a page shows all that was seen.
The gateway's file keeps the histories, but not that the lab was withheld. So a gateway that also restarts in that time still goes by the lab's word, until the lab is confirmed.

## Tests

`gateways_cover_no_lab_that_has_lost_what_they_have_seen` fails without the fix. `a_doubt_outlasts_a_restore_that_shows_the_first_of_two_histories` has the scene by itself.

## Cost

If the directory restarts again while a gateway awaits its verdict on a lab, that lab may be missing until it is confirmed.
