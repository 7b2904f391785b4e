# W498: After a node has lost its keys, the directory can keep a context that nobody can open

It is open. Seed 43,632,058 of the plan with corrections shows it at e8c0a13a. No context was lost, and no answer was wrong.

## How it shows

A lone node comes back on an old disk with a new key, after a restore of the directory. It has the context of a deposit and searches by it. But the directory's copy stays sealed under the lost key, so one more lost disk would lose that context. The lab would then say so.

## Cause

Both have the version that the record was sent with, which is not marked as copied. A node seals a context again only if its own is higher, or equal once it is marked (`lab/machine/context_mirror.rs`). That comes from reading.
Giving the context again with `lab context` writes a new copy.

## Tests

There is no scene yet. `SEEDS=43632058 cargo test -p spectramesh-lab --test simulation no_confirmed_context` fails, until a change gives that seed another schedule.
