# Z13: A context that no disk had could leave a lab with a new key waiting for it

The lab's simulation found it, when other fixes had changed its schedules.

## How it shows

A correction fails on a full disk, or the node stops before it is saved. The node then gets a new key. It reports the context as lost, and is missing from searches with `where`, although no confirmed context is gone.

## Cause

As in [S14](S14-full-disk-erases-before-a-withdrawal-is-saved.md), the node acted on the ledger in memory. A deposit's record, and the mirror in a new era, gave the directory a version that was on no disk. Only the old key could open it.

## Fix

The directory gets only the latest context that is on a disk (`machine/unsaved_contexts.rs`). That costs a second copy in memory while a write is under way.

## Test

Seeds 2203 and 2508 of `no_confirmed_context_is_undone_or_lost` failed without the fix. [One entry of the directory](../one-entry-replaces.md) has since replaced that code.
