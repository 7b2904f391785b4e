# CL10: One broken connection lets `lab watch` bring back a run whose withdrawal was confirmed

Found in 0.5.0 by the tester of the clients.

## How it shows, and why

- **Promise.** withdrawal.md: after a 200 the hits stop within 10 s, and "a replacement that has no number yet is called off". REM-2, REM-10 and REP-3: a withdrawn run comes back only by a request that names its number *after* the withdrawal. lab-watch.md: an approval ends if the lab withdraws something before the file is sent.
- **It takes** an approved replacement, which is how unidentified.md turns old deposits into whole runs, a `withdraw` of that run while it is being sent, and one retry of the upload. A broken connection is enough. From the code, a 503 or a restart of the node causes the same retry.
- **What happens.** `withdraw` exits with 0. The watcher's retry is then saved as a new deposit. The run's hits are back for good, and its 900 unidentified scans are published for the first time. The receipt reads like that of any replacement. Without the break, the lab rightly refuses the upload.
- **Cause.** The watcher answers the lab's question with `replace=N` (`Question::yes`), and sends no `SpectraMesh-Seen`: `sending::deposit` in `crates/cli/src/commands/lab/watch/sending.rs` never sets `prepared.seen`, although `hear_lab` has just fetched the tag. The retry reaches the lab after the withdrawal, so `revival_of` takes it for a wish to revive N, and the guard in `save` (`crates/lab/src/machine/requests/upload.rs`) acts only if a tag was sent. `deposit --replace=N` does send it.
- **The tester proposed:** Send `TAG/DEPOSITS/KEPT` from `hear_lab` with every upload of the watcher, and treat that 409 as `Outcome::Changed`. The lab should also refuse a revival by `replace=N` with `only_new` that has no tag, since older watchers stay in use.

## Fix

The watcher sends `SpectraMesh-Seen` with every upload, and judges the file anew if the lab refuses it for that. The lab lets no watcher revive without it. See [the rule for changes](../named-and-seen.md).

## Cost

A watcher of 0.5.0 cannot revive.

## Tests

- [`approved_replacement_revives_a_withdrawn_run`](../../checks/probes/watch/approved_replacement_revives_a_withdrawn_run.py)
