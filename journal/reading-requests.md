# Reading search requests

## The problem

The target is 80,000 query spectra a second, each with some 260 numbers in JSON, and the score
needs every one as a correctly rounded double. With `serde_json` and its `float_roundtrip` feature
that is 8 to 15 us a spectrum, or about a whole core of gateway at the target.

## Options

`cargo bench -p spectramesh-api`: 10,000 spectra of 130 peaks, five alternating rounds, on one core
of a shared machine. Microseconds for each spectrum, lowest to highest:

| Reader | Short decimals (`582.3189`) | 17 digits | Commit |
|---|---|---|---|
| `serde_json` | 7.9 to 8.9 | 15.4 to 15.7 | |
| A scanner for the peak arrays, with `fast-float2` | 6.7 | 9.9 to 10.1 | 943393a |
| **The same, with short decimals read eight digits at a time** | **4.0 to 4.4** | **10.3 to 10.4** | 74e7898 |

The wrong guess was that serde's machinery is the cost. Taking it away gained only 15% on short
decimals. The gain came from reading digits without a loop, whose varying length is hard to predict.
A decimal with fewer than eight digits on each side is an exact integer over an exact power of ten,
so one division rounds it correctly. Trying that first costs long numbers 4%.

Not built: a binary request body, which would avoid the work but would not help clients that follow
the documented API; and skipping the peaks that preparation drops, which still has to read every
intensity and check every m/z. Against the labs' share of a query, what is left is small.

## Keeping a second parser honest

The scanner reads only the peak arrays itself, hands other values to `serde_json`, and gives up at
any surprise, whereupon `serde_json` reads the whole body. So there is one property to test: whatever
the scanner accepts, `serde_json` reads as the same request. It is checked on every one-byte edit of
a sample request, and on 40,000 random numbers and splices. No disagreement has been found.

## The scanner was removed

It saved 4 to 5 us a spectrum, which is 0.4 cores at 80,000 spectra a second, in a mesh that uses hundreds. That does not pay
for a second parser of 280 lines. `serde_json` now reads every request. The scanner and its benchmark are last found at 3e3e42c.
