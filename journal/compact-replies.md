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

## In a mesh

2,000 labs of 20,000 took 400 batches of 10 a second on 32 cores, by turns for 4 s each. We give the two pairs that the host did not disturb.

| | All bytes sent, MB/s | Leaves' CPU for a spectrum, µs | Regionals' | Gateways' |
|---|---|---|---|---|
| Plain | 1,282, 1,281 | 1,250, 1,222 | 284, 276 | 443, 437 |
| Compact | 1,237, 1,234 | 1,279, 1,248 | 309, 302 | 452, 446 |

That mesh has 128 labs to a leaf, and its bytes are nearly all queries on their way to labs. On one machine the saved bytes cost little, so packing shows only as a cost, of 3% at the tiers.
It is meant for real machines, where a leaf has eight labs and every reply crosses a network. **We did not measure it there,** so the goal of 185 cores for the tiers and the networking is unproved. The goal of a third of the bytes is missed.

## Not built

| Option | Why not |
|---|---|
| The same form from labs | Their replies have few hits, most of which the leaf drops. It would unpack them all first |
| Sending scores first, and names only for the winners | It needs a second trip, and a tier needs the peptide to merge |

## Their share of the bytes

We counted bytes in a mesh of the full size's proportions, once for each version: 256 labs of 20 million in a slice of 0.0005, eight to a leaf, and ten batches of 200 a second. No batch was hurried, and no checked answer was wrong.

```sh
spectramesh bench mesh --labs 256 --spectra-per-lab 20000000 --mass-slice 0.0005 --fan-out 8 --seed 7 --batches-per-s 10 \
    --mean-batch 200 --warm-up 2 --seconds 6 --check 10 --no-stalls --no-deposits --set gateway.guess_thresholds=false --json
```

| MB a second, down and up | Gateways and regionals | Regionals and leaves | Leaves and labs | Replies' share above the leaves | ... on all links |
|---|---|---|---|---|---|
| 0.4.0 | 4.2, 12.3 | 10.0, 18.5 | 80.0, 47.8 | 68% | 45% |
| 141b03b0, with bars too | 4.4, 3.8 | 10.4, 5.0 | 83.2, 40.9 | **37%** | 34% |

Where labs share a machine with their leaf, only the links above the leaves cross a network. Their bytes have halved, and the goal of a third is missed by four points. The share includes pongs and heartbeats.
