# U9: `as_of` gave other hits with no warning

Found by an independent tester of clients.

| Id | How it shows | Cause |
|---|---|---|
| U9 | After a lab has left, `search(as_of=earlier)` gives fewer hits and is `complete`, and the lab is nowhere in the coverage. It is silent after a withdrawal too. The command warns of both | Python's `client.py` checks only for a restore, and has nothing like `differences` in `cli/src/earlier_search.rs` |

## Fix

The command's comparison moved to `client/src/repetition.rs`, and the package calls it. So it also warns of other options, of another `where`, and of an uneven earlier run.

## What is left

Bare counts get no such warning. `as_of=` raised `TypeError` once for an `Identifications`, whose `answer` it takes.

## Tests

`python_as_of_does_not_warn.py`, and `test_as_of_warns_of_other_options_and_only_of_those` in `python/tests/test_clients_alike.py`.
