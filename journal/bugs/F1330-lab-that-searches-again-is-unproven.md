# F1330: a lab that was searching again at the cut-off was called `unproven`

Found by [the promise check](../promise-check.md#on-c64056a8), in seeds 122112 and 122113. No hit was wrong.

## How it showed

Healthy labs, also of one node, were `unproven` for under a second, while the mesh was at its limit and each lab took several deposits a second. The answers that we read had all run to their cut-off.

## Cause

By reading. A busy machine makes reads slow, so batches go out before their read. A lab that publishes a deposit while the request waits moves its pin beyond the outline by which its leaf chose the spectra. The leaf then drops the reply, and says `Ahead`.
If the read had already caused a second request, the gateway kept that reason until the second reply. At the cut-off it was printed as `unproven`, although the lab lacked only time.

## Fix

Such a lab is `deadline`. That makes the reason true, and covers no more labs. To spare the second search, a leaf would have to tell the lab how far it may move. We did not change the wire for a case that needs overload.

## Tests

`a_lab_that_was_ahead_and_is_searching_again_at_the_cut_off_has_run_out_of_time` failed before. Our two traced runs of the check were too light to show the case.
