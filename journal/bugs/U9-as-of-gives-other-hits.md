# U9: `as_of` gives other hits with no warning

Found by an independent tester of clients. It is open.

| Id | How it shows | Cause, by reading |
|---|---|---|
| U9 | After a lab has left, `search(as_of=earlier)` gives fewer hits and is `complete`, and the lab is nowhere in the coverage. It is silent after a withdrawal too. The command warns of both | Python's `client.py` checks only for a restore, and has nothing like `differences` in `cli/src/earlier_search.rs` |

## Leads

Python does not warn of another `where` or other options either. It raised `TypeError` once for `as_of=` an `Identifications`.

## Tests

`python_as_of_does_not_warn.py`.
