# F330: a leaf's window stayed shut for requests without spectra

Found by the reviewer of an earlier fix.

The fix of [F207](F207-identify-loses-a-slow-lab.md) caused it.

## How it showed

By reading, and then in a test. After one late pong, a prompt link took 26 of 200 requests in half a second. It was not staged on real processes.

## Cause

A lab that may decline, or must vouch, is asked even if no spectrum concerns it. Such a request weighed nothing, and the window's size is a multiple of its load.
So the size fell to zero and stayed there, and one request left in each round trip.

## Fix

A request weighs at least one spectrum (`leaf/window.rs`).

## Tests

`the_window_opens_again_for_requests_without_spectra`, in `leaf/holding/tests.rs`, failed before the fix.

## Cost

More than 200 such requests at once take a further round trip while the window grows.
