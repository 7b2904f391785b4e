# LG4: A leaf keeps the bins and the summary of a lab that has left it

It is open. A reading of the journal found it in 0.5.0, as a part of [JN30](JN30-killed-invitations-leave-hidden-drafts.md).

## How it shows, and why

A leaf drops neither when the lab's link ends, so both stay in its memory until it restarts.

## Proposed fix

Drop a summary with its link.

## Tests

There is none, since no interface of a leaf shows what it keeps.
