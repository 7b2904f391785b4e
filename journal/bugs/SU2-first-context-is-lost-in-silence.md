# SU2: A context that was given by sending the file again is lost in silence

It is open. Found in 0.5.0 by the tester of suspected losses.

## How it shows, and why

- **Promises.** CTX-2 and BACKUP-6.
- **It takes** one restore of `data_dir` and the directory, just as the guide advises. The tip stays, and no other node has a fault.
- **What happens.** A deposit has no context. `deposit FILE --disease Ebola` gives it one, as `context.md` allows, and the receipt says so. After the restore, a search with that `where` is `complete` and lacks the deposit, and `/healthz` gives 200. If `lab context` gave it, the lab is missing and names the deposit.
- **Cause.** `crates/lab/src/machine/requests/context_change.rs` calls `note_correction` only for `ContextOf::Deposit`. The tip's hash covers a new deposit's context, but not one that an upload gives to an old deposit.
- **Fix.** Note it too if the upload's deposit had its number before.
- **Probe.** `first_context_is_lost_in_silence.py`

## Tests

[`first_context_is_lost_in_silence`](../../checks/probes/storage/first_context_is_lost_in_silence.py) is expected to fail.
