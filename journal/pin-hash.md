# A hash in every pin, and a simulation that runs the gateway's own code

## The problem

A pin named a lab's deposits by a count, and its retirements by their numbers. After a restore both can mean other files. Two rules used the era to guard against that, and
[F638](bugs/F638-forged-hint-lets-an-old-pin-through.md) passed both: the view keeps an unconfirmed lab's old counts, and `route` labelled them with the new era.

## The options

| Option | Why it lost or won |
|---|---|
| Give each member its own era | It mends this one path. Every rule on eras stays, and so does a pin of the wrong files wherever the counts happen to fit. Not built |
| Hash only what the directory said, and nothing under `as_of` | A pin that a lab's word has moved would have no hash, and the view keeps such pins across eras too. F638 would still be there, by that path and under `as_of`. Not built |
| **A history in every pin: a count and 64 bits of the running hash** | One rule, that the node's ledger has the same. Chosen |

- **`as_of`.** A gateway knows only the latest hash. So the history has a count of its own, which may be beyond the pin's. That also covers the retirements beyond `as_of`.
- **Moved pins.** `Ahead` and an extension name a history in place of a count. The view adds a lab's word only to the history that the lab was asked about.
- **The directory stores nothing new.** It keeps 8 bytes in memory for each open record. If the published count lies inside a sealed volume, it names the volume's end.
  That lasts from a lab's 1,024th record until its publication, and a node that has not heard of that record is `behind` meanwhile.

The hash made two rules needless, and they are gone: that a hint counts only for a pin of the node's era, and that a pin of another era may count no unpublished number.
That was not quite so: a retirement can lie beyond the history ([F781](bugs/F781-hint-lets-an-unpublished-retirement-through.md)). The era stays in requests, since outlines need it and a node of another era must vouch.

## What it costs

The pins of 2,000 labs with 100 deposits each and no retirements take 35,745 bytes in a request, of which 18,000 are new: 8 for the hash and 1 for its count (2 from 128 deposits).
Each tier sends each pin once, so that is what a batch adds on the links below each tier. In memory a `Target` grows by 12 bytes, and a `Reason` by 8. No time was measured.

If these bytes matter, the checksum of the retirements can be folded into the hash (1 to 5 bytes), and the count left out where it is the pin's (1 or 2).
A link could also number the pins that it has sent, since few change between two batches.

## The simulation's gateway

It still trusted its view for 8 s and settled every page for 1 s, so no simulated restore had met today's rule. `Reads`, `Freshness` and `Pinning` in `search/gateway/` now decide when to read,
how long a batch waits, when labs vouch, first waves, late reads, new eras and lease refreshes. The node and the simulation only give them a clock and the directory.

The first run failed at once, in the model: its nodes did not say when they had extended a pin, which no simulated batch had ever allowed. The product was right.

Still not simulated: the question to a majority about new members, waking from a pause, a change feed's unplaced retirements, and the trial of glances after two failures.
The last two are decided beside the directory's client, in `ChangeFeed` and the gateway's `Reader`.

## Tried by somebody who did not write it

The three state machines were compared line by line with 0.2.0's `freshness.rs`, `directory_reads.rs` and `waking.rs`. No rule or constant is lost. One thing differs, and is sound: a read that is in the view
counts even where the gateway had decided not to wait for it. With the hash switched off, F638's scene fails in the checker. On processes, a gateway that ran through two restores and a settlement never mixed the two histories.
