# Z16: A barred replacement overwrote the context of a revival

The lab's simulation found it.

## How it showed

Seed 773 of `no_confirmed_context_is_undone_or_lost` failed with "an answer is not exact". A run was withdrawn while a replacement without a context was under way. A curator then revived it at another node, with a context.
The replacement was refused, the revival got its receipt, and its hits had no context.

## Cause

Both uploads have one digest, and a context is kept by digest. It is written before the file, and only the later commit asked whether the line was closed.

## Fix

A replacement's change of context names what it replaces, and is refused once that line is closed (`requests/context_choice.rs`). It costs nothing.

We first took such failures for a gap in the model, which then allowed an empty context for any revived run. That hid the bug, so the excuse is gone again.

## Test

It was not staged on real processes. [One entry of the directory](../one-entry-replaces.md) has since replaced that code, and its test.

## Other seeds

Wider runs had three more failures, each after the directory and the disks had lost every copy of a context. Those were gaps in the model.
In seeds 7926 and 14703, a node still knew of the lost version, and refused searches with `where` until a curator gave it again, which no simulated curator did. In seed 26393 of the replacements, the deposit inherited its predecessor's context.
