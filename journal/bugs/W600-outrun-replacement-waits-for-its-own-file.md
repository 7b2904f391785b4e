# W600: A replacement that has lost a race waits 15 s for its own file

Found by the promise check, in parts 6, 4 and 2 (seeds 8206, 8204 and 8212). Nothing was wrong or lost.

## How it shows

A replacement came 2 ms after the withdrawal of the deposit that it named, at the other node of a lab of two. Neither had a fault.
It got 503 after 8 s, with "another reading of these files is being deposited, or was just now". Its retry got the same after 6.7 s, and the third try was saved in 0.1 s.
On the `global` network, where races are longer, this also comes about with the trips of [F1001](F1001-slow-deposits-and-behind-on-far-links.md) on top.

## Cause

The upload was stored as a replacement, and the withdrawal then closed its link. As a revival it needs the same digest with another link, so the first file must be erased (`requests/discarding.rs`).
That waits until no record of the file can still commit, which is `LATE_COMMITS_END` after its last use. A request waits for 8 s of those 15.

## Fix

An upload is held to what its sender has seen before it makes its own earlier file give way. So the loser of a race with a withdrawal or another replacement is refused at once, and never waits. If the curator then means to revive the run, a peer gives up its copy of the loser at once.
The first form of this fix missed the rival: until that was published, the old deposit still looked as it had been seen. The promise check showed it.

## Cost

Nothing.

## Tests

- `a_replacement_that_has_lost_a_race_is_refused_at_once` in `crates/lab/tests/simulation/late_changes.rs`
