# S3, N2, S9: `--replace` lost the context, or brought back an earlier one

They were found by independent testers of storage and of clients' records.

## How it showed

- S3, N2: a node starts on an empty or old disk while a replacement is trying to reach it. The new deposit got no context, or the one from before a correction.
- S9: a `--replace` fails, the curator corrects the context, and repeats it. The correction was lost.

## Cause

`lab/curators/given_context.rs` copied whatever the ledger held when the file was first staged, and gave that copy a new version.

## Fix

The state machine gives a replacement the context of its line, with the version unchanged, so a stale copy never wins (`lab/machine/inheritance.rs`). It does so before the file is kept, and after every event until the
old deposit is withdrawn. The number is published only when the directory has that context. A lost context is inherited as lost.

A correction whose last read of the directory shows a replacement gets 409, which names that one. A correction also outranks the context of any replacement that is still waiting for its number.

The simulation found four mistakes on the way, which [the journal](../context-versions.md) lists.

## Tests

`no_confirmed_context_is_undone_or_lost` in the lab's simulation corrects runs while they are being replaced. The probes are `replacement_loses_the_context`, `replacement_takes_a_stale_context` and
`repeated_replace_loses_a_correction`.

## What it cost, and what is left

A replacement with a context adds one line to the ledger. A node that has just started reads its names before it publishes a replacement.

A replacement that a node of 0.3.0 has given a context keeps that one. After a restart of the directory, the lab publishes all its records at once, and gives back their contexts just after that.
