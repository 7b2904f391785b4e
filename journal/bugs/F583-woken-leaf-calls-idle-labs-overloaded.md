# F583: a woken leaf called an idle lab `overloaded` for batches with a long deadline

Found by a tester of the fix of [F490](F490-woken-leaf-gets-batches-refused.md). It is a regression since 8bd944f, and older than that fix.

## How it showed

Under `--wan global`, a leaf was stopped for 1 s under 200 small batches a second with a deadline of 2.5 s. After many wakings, 20 to 40 answers lacked its idle lab as `overloaded`, with seconds left.

## Cause

A request with a long deadline stays in the leaf's [window](F207-identify-loses-a-slow-lab.md) until the lab has shown that it has read it. The fix of F490 discounted a pause only for requests that were past that point.
For the others the whole pause counted as the lab's delay, which began a cut. The window also took the pause for a thin link.

## Fix

Each request in the window keeps the time that the leaf has lost since it left, and that is no delay of the lab's. Such a request does not resize the window, since nobody knows when it arrived.

## Tests

`a_long_deadline_that_was_on_its_way_during_a_pause_shows_no_backlog` in `search/tests/search/early_deadline.rs` fails without the fix. So do
`the_leafs_own_pause_passes_neither_for_a_thin_link_nor_for_a_queue` and `a_pong_counts_a_pause_once_whether_its_ping_left_before_or_after` in `leaf/holding/tests.rs`.
The probe is `checks/probes/overload/woken_leaf_calls_idle_labs_overloaded.py`.

## Cost

A link that becomes thin during a pause is noticed one window later. A leaf that loses over 0.1 s during every trip keeps its windows at their size until that ends.

The probe of [F333](F333-thin-lab-stays-shed-after-a-stop.md) passes by itself. On shared cores it can fail, with this fix and without it: see [F596](F596-thin-lab-stays-shed-on-shared-cores.md).
