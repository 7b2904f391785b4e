# G30: A refused replacement gives its context to the one that won

An independent tester of the core found it.

**Promises.** SAVE-2 ("After a 400 or 409 nothing is kept"), CTX-2, and so CTX-1. `context.md`: a replacement "keeps the old context, unless you give another".

**How it shows.** No fault. Two replacements of deposit N go to two nodes of a lab at once: A with `tissue=liver`, B with `tissue=lung`.
A gets 201. B gets 409, "nothing was deposited". A's deposit then has `tissue=lung` for good, and `where tissue=lung` finds its spectra.
A's receipt shows the wrong context, and warns that the new deposit "has another context already". If A gave no context, it gets B's in place of the old deposit's.

**How often.** The probe: 36 of 60 races with three nodes, 23 of 60 with two, 0 of 60 with one. `control` (one after the other): 0 of 60.
The recorder met it by chance in most runs, also without faults.

**Cause.** An unpublished replacement inherited the highest version of `line_from(old)`.
That has every numbered replacement of `old`, so also the rival that is outrun and not yet withdrawn. If the loser wrote its context later, it wins,
also over a context that the winner gave itself (`ContextChange::enter` marks that as `Inherits` too).

**0.3.0.** The probe passes there (0 of 60). It counts only races that end in 201 and 409.

## Fix

An unpublished replacement takes no context from a rival that is numbered after it and was never published (`sources_for` in `lab/machine/inheritance.rs`).
Such a rival has no receipt, so nothing confirmed is passed over. An upload that chooses its context follows the same rule.
We did not filter by `is_outrun`, since that needs both uploads' marks, and a node may read a record before it has them.

## Tests

The quick test is `of_two_replacements_one_is_saved_and_the_other_leaves_nothing`, and the probe is `refused_replacement_gives_its_context_away`.
The random schedules missed it, because their checker lets a replacement have any rival's context. It still does.

## Cost

None.
