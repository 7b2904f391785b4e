# The score

## The problem

Thousands of machines each rank a part of the library, and their lists are merged with no second
look at the spectra. If two of them round differently, a tie breaks differently, and the top k is no
longer a fact that a checker can test. So the score is specified to the last digit
([docs/reference/api.md](../docs/reference/api.md)). What was left to decide is how to keep to that cheaply.

## Decisions

**Integers after preparation.** A prepared peak is a 22-bit position and an 8-bit weight, the dot
product is an integer, and one floating-point expression turns it into millionths. That expression
never falls as the dot product rises, so a kernel may prune on integers alone.

**Rounding.** `f64::round` rounds halves away from zero and the specification rounds them up. They
differ for negative isotope errors (-1 x 100335 / 2 is -50167.5), so there is one `spectra::round`.

**Parsing.** By default `serde_json` can be one unit off in the last place, which can move a peak
across the edge of a tolerance. The workspace turns on `float_roundtrip`.

**The wire form.** A query is prepared once, at the gateway. For 50 peaks:

| Form | Bytes | Why not |
|---|---|---|
| 32 bits a peak | 206 | Over the 200 bytes allowed for each lab |
| 30 bits a peak | 194 | No room for a threshold and headers |
| Variable-length gaps | about 185 | Most gaps need 2 or 3 bytes, and decoding is serial |
| **Elias-Fano: 16 low bits, a weight, unary high parts** | **at most 171** | |

These sizes are arithmetic; only the last form was built. On a running mesh it came to 156 bytes
for each spectrum that a lab was sent, headers included.

**Ties without names.** Hits tie-break on the lab's name, which aggregators do not know. A gateway
numbers the labs in order of name for each batch, and a hit carries that rank.

**One ranked list for every tier.** `TopK` collapses to distinct peptides as hits are offered, and
its result depends on neither their order nor repeats. A property test holds it equal to sorting.
That is what makes hedging free of duplicates.

## How it is known to be right

All 20 worked cases match in their prepared peaks and in all three scores. The test bed's oracle has
a scorer of its own, written apart from this one, and every benchmark compares the two.
