# W498: After a node had lost its keys, the directory could keep a context that nobody could open

Seed 43,632,058 of the plan with corrections showed it at e8c0a13a. No context was lost, and no answer was wrong.

A lone node came back on an old disk with a new key. It had the context of a deposit and searched by it. But the directory's copy stayed sealed under the lost key, so one more lost disk would have lost that context.

## Cause

Both had the version that the record was sent with, which is not marked as copied. A node sealed an unreadable context again only if its own was higher, or equal once it was marked.

## Fix

It also does if the two are equal as they are. One test, `VersionedContext::is`, now says whether a node has a version.

## Tests

`a_context_that_is_not_marked_as_copied_is_sealed_again_under_a_new_key`.
