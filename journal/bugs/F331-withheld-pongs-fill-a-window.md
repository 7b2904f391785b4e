# F331: a lab that withheld its pongs could make its leaf remember requests without end

Found by the reviewer of an earlier fix.

The fix of [F207](F207-identify-loses-a-slow-lab.md) caused it.

## How it showed

By reading, and then in a test. It was not staged on real processes.

## Cause

Only the window's size bounded the list of what is on its way, and a lab can double that size with one prompt pong. If it then sent only heartbeats, the list grew with every request,
and the leaf summed it for each. Requests [that weighed nothing](F330-window-stays-shut.md) had no bound at all.

## Fix

Nothing leaves behind a request that has been on its way for 9.6 s, until a pong or a reply comes. What is held meanwhile is shed as usual.

## Tests

`a_lab_that_withholds_its_pongs_is_sent_no_more_however_wide_its_window`, in `leaf/holding/tests.rs`. Without the fix all 100 requests leave, and with it 10.

## Cost

None for an honest lab, which has a full window long before.
