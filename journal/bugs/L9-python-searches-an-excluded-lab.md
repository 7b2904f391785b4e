# L9: Python's `variants` searches an excluded lab

Found by an independent tester of clients. It is open.

## How it shows

With `exclude_labs=map(str.strip, lines)`, the second search goes to that lab, gives its hit, and is `complete`. The option's type is `Iterable[str]`.

## Cause

By reading, `variants` in `python/src/spectramesh/client.py` hands its options to two searches, and the first uses the iterator up. Any other option that may be an iterator should share the fault.

## Tests

`python_variants_search_an_excluded_lab.py`.
