# TF1: Python drops the first spectrum of a stream in a progress bar, and calls the answer complete

Found in 0.5.0 by the tester of the clients.

## How it shows, and why

- **Promise.** BRIEF-4: an answer "is never silently incomplete". PY-1 and PY-3. `Answer`: "A result for each spectrum, in their order."
- **It takes** plain use: `client.search(tqdm(mgf.read("run.mgf")))`, or `tqdm` around matchms's `load_from_mgf` or any generator. The same holds for any wrapper whose `__iter__` makes a new generator over a source that can be read only once.
- **What happens.** `search`, `seen` and `identify` never send the first spectrum. The answer is `complete`, with no warning and nothing in `skipped`. The real `federation/queries.mgf.gz` gives 2,505 results for 2,506 spectra. Every later result is one place too early, and one without a title gets the wrong `index=N`, so a join by place or by id gives each spectrum its neighbour's peptide.
- **Cause.** `samples_of` in `python/src/spectramesh/spectra.py` takes the first item to see whether it is a path. It puts that item back only if `iter(source) is source`, and otherwise iterates `source` anew.

## Fix

`samples_of` always goes on with the item that it has taken. `variants`, which reads twice, makes a list of whatever is no path, table or single spectrum.

## Tests

- [`python_drops_the_first_spectrum_of_a_stream`](../../checks/probes/clients/python_drops_the_first_spectrum_of_a_stream.py)

## Cost

None.
