# Python on the Rust reader and client

The package had its own readers of MGF and mzML, its own retries and its own batching. They cost 28 to 31 s of CPU for a run that cost the command 7 s.
Eleven of our bugs were in those readers or the page's. And [the new pacing](whole-runs.md#keeping-the-pipe-full) would have had to be written twice.

| Option | For | Against |
|---|---|---|
| Run the command, and read its files | No binding | Spectra in memory need a file first, and errors come as text |
| The reader as WebAssembly, through `wasmtime` | One wheel for all systems. A trial read 9 MB of MGF in 0.2 to 0.3 s, against 2.1 to 2.4 s | Each start compiles for 0.4 s. Sockets, TLS and threads stay in Python. A build from source needs a Rust target that plain Rust lacks, or a binary in the repository |
| **PyO3, with the stable ABI** | The whole client, with its threads. One wheel fits Python 3.10 and later | A wheel for each system. We build only that for Linux, so others need Rust |

Only the last was built in full. Nobody has built it on macOS or Windows yet.

Requests and answers cross as the API's JSON, so a new option needs no code in the binding: `where` was added by somebody else without touching it. A run goes on in Rust's threads,
and Python makes objects of each answer meanwhile. A fork, Ctrl-C and a generator that raises each have a test, because compiled code breaks those most easily.

## What it gained

For 48,417 spectra, `identify` went from 63 s to 11.4 to 12.3 s, and `search` from 34 s to 6.5 to 6.8 s. **That is 1.4 to 1.6 times the command's time, and the goal for `identify` was 1.2.**
Python uses 4 to 6 s more CPU than the command, on four cores that the mesh fills too. We did not profile it. The likely cause is that Python makes an object of each of up to 480,000 hits, where the command
keeps only each spectrum's best. Making them on demand is the next thing to try, but `hits` would then no longer be a list. The extension also lacks the command's allocator.

`search(...).to_pandas()` of 200,000 spectra took 2.6 GB. With hits that share their field names, and a table that is built by columns, it takes 1.8 GB. The two were not measured apart.
It took 21 s before and 27 s after, once each. Contexts added ten columns in between, so we cannot say what the change did to the time.

## Hits on demand

A result's hits now cross as lines of JSON, and become objects when `hits` is first read. It is still a list, and still a field of the dataclass. A match reads only its own line.
With seed 3311, twice on the same four cores, `identify` took 10.0 and 10.1 s against the command's 8.5 and 8.1, and `search` 4.8 and 4.5 s against 4.2. Memory fell from 458 to 345 MB, and from 292 to 167.
Those spectra differ a little from the earlier runs'. A program that reads every hit pays for them after the run, where it paid during it.

A later sitting, on newer code, gave 9.6, 9.2 and 10.6 s against 7.0, 7.7 and 8.2. **So `identify` takes 1.2 to 1.4 times the command's time, and met the goal of 1.2 in two pairs of five.**

## What changed for a program

- A file that is cut off is still an error, even with `skip_invalid=True`. The command skips the cut entry.
- The reader's warnings now reach Python as warnings.
- `HTTPS_PROXY` is obeyed.

## Matches during the run

Every result and every match was made after the last answer, on one core. They are now made as each batch comes, and only their coverage and q-values are filled in at the end.
On four cores, with seeds 4471 and 8123, `identify` took 10.0, 8.7 and 9.5 s beside the command's 8.8, 9.0 and 8.9. **That is 1.0 to 1.14 times, so the goal is met in three pairs of three.** Memory fell from 350 to about 300 MB.
The old package was not run in the same sitting, and the command was a second slower than before, on a busier machine. So some of the gain in the ratio may not be the change's. Python still uses 3 to 4 s more CPU.

With ten times the spectra, once and on twenty shared cores, `identify` took 73 s and 1.9 GB, against the command's 54 s and 257 MB. **There it takes 1.33 times as long.**

## One copy of coverage, corrections and retries

The sum of a run's coverage was written in Rust, in Python and in JavaScript. So were the checks of `as_of` and `after`, and the page had its own retries, corrections and splitting of look-ups. Several bugs had been fixed in one copy and found again in another.

| Rule | Its one place in `client` | Python | The page |
|---|---|---|---|
| A run's coverage | `summary.rs` | Calls it | Calls it |
| `as_of` and `after` | `earlier_search.rs`, which was the command's | Calls it | Has neither |
| What has changed since a batch | `changes.rs` | Does not resume | Calls it |
| Corrected contexts | `corrections.rs` | `identify` calls it, and had no check before | Calls it |
| Retries | `retries.rs` | Called it already | Now also for look-ups, q-values and digests |
| Splitting a look-up | `sequence_parts.rs` | Called it already | Calls it |

The page draws its coverage without waiting, so a second instance of the engine answers such questions on the main thread. They keep no state: the page hands back the last answer. The look-up is the command's own `async` function, polled by hand each time a reply comes.
The module grew from 852 to 960 kB. The page now keeps trying for 20 s, as its searches do, where it made six attempts.

Python's `identify` feeds the command's `Identification` as the batches pass, so its folder equals the command's to the byte. We did not move it onto the command's checkpoint: that keeps only each spectrum's best hit, and needs files.
Two small things stay outside Rust: the page's rule for keeping a repeated batch, which cannot know which lab gave a decoy's hit, and Python's fetching of omitted lists.
