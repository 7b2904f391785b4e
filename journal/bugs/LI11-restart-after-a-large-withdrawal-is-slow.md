# LI11: A node that restarts after a large withdrawal answers nobody until it has hashed the whole deposit

It is open. Found in 0.5.0 by the tester of the limits.

## How it shows, and why

- **Promise.** "Five seconds after a fault ends, its labs are covered again" (LIV-1), and a lab stays covered while it withdraws (REM-2).
- **It takes** one crash or restart soon after the withdrawal of a large deposit. Memory is ample. By the code, a node that was down during the withdrawal is in the same state.
- **What happens.** With 8 million spectra of only eight peaks, the lab was covered 10.2 and 13.3 s after its start. Without the withdrawal it takes 0.5 s. The time grows with the withdrawn peaks.
- **Cause.** A start erases withdrawn files before it answers (`crates/lab/src/machine/eraser.rs`), and an erasure first reads the whole file for its hashes, on one thread (`storage/withdrawn_hashes.rs`). The withdrawal itself waits only 3 s for them (`WAIT_FOR_KEEPING`).
- **A sound fix.** Answer without the deposit as soon as the ledger has its withdrawal, and hash and erase in the background. Or write the hashes with the deposit, while it is read anyway.
- **Probe.** `restart_after_a_large_withdrawal_is_slow.py`.

## Tests

[`restart_after_a_large_withdrawal_is_slow`](../../checks/probes/removals/restart_after_a_large_withdrawal_is_slow.py) is expected to fail.
