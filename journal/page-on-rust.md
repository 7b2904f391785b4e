# The page runs the Rust readers and client

## The problem

The page had its own readers of MGF and mzML, and its own gzip framing, Numpress and zstd, all of which had to agree with the command's, and often did not.
It also sent one batch at a time, with all raw peaks.

## The design

`crates/page` wraps `formats` and `client::run` as one WebAssembly module, which runs in a worker. Its interface is three imports and one export, with JSON heads and raw bodies.
The page's own thread does the fetching, so that packing and assessing do not count as an answer's delay. The file is read to its end first, so nothing of a cut file is searched.

| Question | Chosen | Not chosen |
|---|---|---|
| Bindings | 50 lines by hand | wasm-bindgen needs a tool of the very same version, and generated JavaScript in the repository |
| zstd | The same C library, built with clang | `ruzstd` needs no clang, but would be a second decoder again |
| Plain Rust has no wasm target | The module is committed, gzipped: 0.6 MB of 1.8 | A build script would break the README's two commands |
| Is the module stale? | The browser tests compare its readings, messages and tables with the command's. A Rust test reads the readers' revision from a section of it | A digest of the sources would fail after every comment. The price is that a change which no test shows can be missed |
| A reload | The answers go to the browser's cache, encrypted with a key that only the tab has. They are used if the digest of the spectra, the settings and the token are the same | Keeping the file too would spare choosing it again, but copy hundreds of megabytes. The tab's own storage holds 5 MB |

## Figures

48,417 spectra in an mzML of 165 MB, as `scripts/time_runs.py` makes it, against 20 labs on `global`, with seed 57. The binary was the debug build, which flatters the page. Behind the proxy only about eleven requests were in flight, probably because of the one worker.

| | `search` | `identify` | The page, which does both | Of that, reading |
|---|---|---|---|---|
| At the gateway, on four cores of their own | 4.7 s | 10.7 s | 38.7 and 40.0 s | 2.7 and 3.3 s |
| At the gateway, on twenty overloaded cores | 4.7 s | 8.7 s | 39.4 and 40.8 s | 2.7 and 3.1 s |
| The page behind a proxy with HTTP/2, on those twenty | | 14.2 s | 26.0 and 26.1 s | 3.6 and 3.7 s |

All 404,512 rows of hits and 45,351 of verdicts had the command's values, apart from `file`, `batch` and `coverage`. In 0.7% of the rows `query_mz` is spelt with other digits.
In the verdicts we checked that these are the same doubles.

**Twice the command's time is missed at a bare gateway.** A browser opens six connections of HTTP/1, which is all that gateways speak. 485 requests of 0.43 s, six at a time, take 35 s.
We had guessed that the one worker would be the limit. The cures are HTTP/2 in `net`, whose timed writes and taking back of late answers assume one request on a connection, or a request that carries several batches.
The second was built later, below. Sending half of the requests without credentials should give six more connections, but would fail behind a proxy that needs a cookie.

## Bundles, and three workers

On a mesh with no delays the page still took 20.7 s, against the command's 5.4. So there were two limits, the six connections and the one worker, and neither cure would do alone.

- **Up to four searches share a request** when all six connections are busy (`/web/searches`). The gateway hands each to the ordinary handler, so admission, budgets and exactness have no second path.
  HTTP/2 lost on paper: browsers speak it only over TLS, and a late answer could no longer be taken back from the socket.
- **Three workers take a long run's batches by turns,** each with its own run client. The page puts their answers back in order.

With both, by turns on four cores with seed 3311, the page took 19.7, 20.3 and 19.4 s, and `identify` 7.0, 7.7 and 8.2. That now includes starting the browser. We did not time the two changes apart.
**The page takes half its former time, and 2.4 to 2.8 times the command's, so the goal of twice is still missed.** It reads for 3 s before it searches, which the command does at once, and it shares the four cores with the mesh.

## Left

`web/tables.js` still writes the two tables itself, since the Rust writers need temporary files.

## Variants

The page's search for variants is the command's `VariantSearch`, in the same worker, and Rust writes its table. A test holds that to the command's `variants.tsv`, byte for byte.
The FASTA file never leaves the browser. The guessing has one thread there, where the command uses every core.

## Larger bundles lost

We guessed that six connections of four searches were the limit, since a run took 211 requests. The commit "Bundle eight searches of the page, and draw a long run less often" doubled the bundles, and gave drawing a twentieth of the time.
On four cores the page took 20.5 and 22.0 s with both changes, and 21.9 s without, on another seed. That is no gain, and a larger bundle has less room in its socket, so we took it back.

A profile on a busy machine points at CPU instead. The browser used about 35 s of it, where the command used 11. The WebAssembly had only 21% of that. Chromium's main threads had 32%, its threads for input and output 12%, its pool of helpers 10%, and the test's own driver 5%.
Four cores that the mesh shares cannot do that in twice the command's time. What we did not try: keeping the hits as bytes until they are shown, as Python does, and saving several answers in one entry of the cache.
