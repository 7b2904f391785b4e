# K52, K53: Healthy labs are dropped after a repair, or while other nodes fail

They were found by reading, as what earlier fixes left. They are open.

## How it shows

- K52: a lab that has answered is dropped if it misses [its repair](../whole-repairs.md). Any lab is lost if its aggregator dies late in a batch.
- K53: an answer has `stale_members` just after a replica stops. A lab is `behind` as the directory returns ([F116](F116-behind-as-the-directory-returns.md)) or after a retirement that is not published ([F781](F781-hint-lets-an-unpublished-retirement-through.md)), and `outdated` in a double fault. A second try asks only one node of a lab.

## Suspected cause

The gateway cannot show such a lab's hits to be exact in the time that is left, so it lists the lab as missing.

## Tests

There is none, since two stagings on 0.5.0 did not show them. Each needs a fault at one moment of a batch.

- We sent 25 batches a second to eight small labs on `global`, and killed twelve regionals one after the other. None of 1,085 answers lacked a lab. We killed no leaf, and forced no repair.
- We sent 50 searches a second to two labs, and killed each of three replicas twice. All 1,500 answers were complete, and none had `stale_members`.

## Proposed fix

A review of 0.5.0 proposed this, and has not tried it. Stage both in the search's simulation first. Have a lab log why it refuses a pin.
