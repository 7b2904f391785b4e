# SU2: A context that was given by sending the file again is lost in silence

Found in 0.5.0 by the tester of suspected losses.

## How it shows, and why

- **Promises.** CTX-2 and BACKUP-6.
- **It takes** one restore of `data_dir` and the directory, just as the guide advises. The tip stays, and no other node has a fault.
- **What happens.** A deposit has no context. `deposit FILE --disease Ebola` gives it one, as `context.md` allows, and the receipt says so. After the restore, a search with that `where` is `complete` and lacks the deposit, and `/healthz` gives 200. If `lab context` gave it, the lab is missing and names the deposit.
- **Cause.** `crates/lab/src/machine/requests/context_change.rs` calls `note_correction` only for `ContextOf::Deposit`. The tip's hash covers a new deposit's context, but not one that an upload gives to an old deposit.

## Fix

Each node's tip takes from the ledger every context that was written after its deposit had a number. [What a tip has](../what-a-tip-has.md) has the reasons.

## Cost

The tip grows by about 170 bytes for each such deposit.

## Tests

`a_first_context_that_an_old_deposit_is_given_is_missed_after_a_restore`, and the probe `first_context_is_lost_in_silence`.
