# U1, U2, K7, K8: `lab watch` revived a withdrawn run, or sent a declined one

They were found by independent testers of the clients and of the known issues. K8 is what [F822](F822-watch-overlooks-a-forgotten-deposit.md) left. 0.3.0 has them.

## How it shows

- U1: a run is withdrawn while the watcher sends a renamed copy. The copy is saved unasked. No fault is needed.
- U2: while the lab is down, a curator approves a held file, and then declines it. When the lab is back, the watcher sends it.
- K7: a copy of a withdrawn run passes for newer if the instrument's clock was over a day fast, or the watcher's was slow.
- K8: a deposit comes and goes between two looks of the watcher, which were ten minutes apart. After the lab, the directory and the gateways have gone back to a backup, the watcher sends it.

## Cause

The watcher judged a file by one look, and acted later. It did not tell the lab what it had seen, and it believed two clocks.

## Fix

- U1: `GET /v1/removals` gives a tag of all that the lab has taken back. The watcher gets it before the list, and sends it with the file. The lab checks it in the step that chooses the deposits to compare, and answers 412 if it has changed. The watcher then judges the file again.
  The tag leaves the era out, or every restart of the directory during an upload would make the watcher hold all later files.
- U2: the answers are read after the lab has been heard, and five times a second during an upload, which a refusal ends. A file that the lab has received whole by then is still saved.
- K7: a withdrawal is dated by the later of the watcher's clock and the lab's. And only a run whose stated start lay in the future when it was deposited can later pass for new. So the lab keeps [a note](../lines.md#notes) of just such starts, and asks the watcher about any file that states one.
  A digest of every run's file was the plan. That would have added a digest to each deposit, and missed a converted copy.
- K8: the watcher asks for the tag at each look at its folder, about once a second, and reads the list when it has changed.

## What is left

If the watcher is stopped, cut off or busy with one file from a withdrawal until the restore, and every disk that knew of it goes back, nothing is left that could tell it. That is [K56](K56-loss-that-no-gateway-saw.md).
A run from a fast instrument has no note if 0.3.0 or a plain HTTP client deposited it.

## Tests

`an_upload_overrules_no_withdrawal_that_it_has_not_seen` in `cli/tests/custody/racing_copies.rs` has the lab's part. These probes have the watcher's:

- `watch_revives_a_run_withdrawn_during_its_upload`
- `watch_sends_a_declined_file`
- `wrong_clock_revives_a_withdrawn_run`
- `watch_revives_a_run_that_it_never_saw`

## Cost

Each watcher makes one small request a second, for which the node compares with its peers. A withdrawal during an upload makes the watcher begin that file again. With a lab of 0.3.0, only U2 is fixed.
