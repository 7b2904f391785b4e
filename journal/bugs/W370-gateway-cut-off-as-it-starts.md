# W370: A gateway that lost the directory as it started called healthy labs `unproven`

## How it showed

In the promise check with seed 81, a gateway that was cut off from the directory called all labs `unproven` for 7 s. That record is lost, so we staged what could cause it.
A restart or a restore of the directory around the cut did not, in 22 tries. A restart of the gateway did, if the cut came 0.5 to 1.2 s later on the `global` network.

## Cause

A gateway that starts doubts each lab that has taken a deposit since it last looked, until the directory has judged that nothing was lost. Its first page waited 1 s for those verdicts, and then went into the view without those labs.
Only the next page could bring them back. The same could follow a restore.

## Fix

A page that lacks verdicts goes into the view only once the directory has answered another read (`directory/seen_histories.rs`). So the gateway is as if the cut had come just before that page. One that has just started refuses, and any other goes on with its old view.

The labs could instead vouch for what the gateway last saw of them. That would cover them, but the view would need two pins for each.

## Tests

`gateway_that_is_cut_off_as_it_starts.py` failed before the fix.
