# Replies in two fifths of their bytes

## The problem

In the last full-size run, replies were 62% of the bytes between machines, and the machines' own networking took 106 cores. A leaf sent its regional 269 bytes for each spectrum, where the query had taken 184.
A hit had a fixed head of 29 bytes and its peptide as text, since [tiers merge hits in place](waves.md).

## What we built

From level 17 on, an aggregator writes a reply's outcomes and hits as a stream of bits (`search/protocol/hits/compact.rs`). Its parent unpacks them into the old form, so merging is unchanged.

- A lab is its place among the reply's labs. Scores and precursors are steps from the hit before, and a residue takes five bits.
- Any hit can be written, however odd its fields. So the form cannot change an answer, and a property test holds it to that.
- A frame may unpack into no more than a frame's size. A lab may not send the form at all, so it gives labs no new way to swell a leaf.

A reply with ten hits for each of twenty spectra takes under two fifths of its bytes, which a test requires.

## Not built

| Option | Why not |
|---|---|
| The same form from labs | Their replies have few hits, most of which the leaf drops. It would unpack them all first |
| Sending scores first, and names only for the winners | It needs a second trip, and a tier needs the peptide to merge |
