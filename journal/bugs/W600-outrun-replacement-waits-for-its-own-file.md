# W600: A replacement that has lost a race waits 15 s for its own file

Found by the promise check, in parts 6, 4 and 2 (seeds 8206, 8204 and 8212). It is open. Nothing was wrong or lost.

## How it shows

A replacement came 2 ms after the withdrawal of the deposit that it named, at the other node of a lab of two. Neither had a fault.
It got 503 after 8 s, with "another reading of these files is being deposited, or was just now". Its retry got the same after 6.7 s, and the third try was saved in 0.1 s.
On the `global` network, where races are longer, this also comes about with the trips of [F1001](F1001-slow-deposits-and-behind-on-far-links.md) on top.

## Suspected cause

By reading: the upload was stored as a replacement, and the withdrawal then closed its link. As a revival it needs the same digest with another link, so the first file must be erased (`requests/discarding.rs`).
That waits until no record of the file can still commit, which is `LATE_COMMITS_END` after its last use. A request waits for 8 s of those 15.

A closed link should show sooner that no such record can commit. We did not shorten a wait that guards against a lost file, just before a release.

## Tests

There is none, since it needs a race. The promise check reports it as LIV-1, "a healthy lab failed or held up a deposit".

## Proposed fix

A review of 0.5.0 proposed this, and has not tried it. A closed link that the directory has confirmed ends the wait.
