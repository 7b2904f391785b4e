# SU3: A retirement after a restore erases a replacement that has a receipt

It is open. Found in 0.5.0 by the tester of suspected losses.

## How it shows, and why

- **Promises.** REPLACE-2 and GEN-3, and `deposits.md`: "Retiring deletes no file." REPLACE-4 says that the retirement is refused.
- **It takes** one restore of `data_dir` and the directory to before a replacement, `admin retire` of the old deposit while the lab is `damaged`, and the lab's own advice to start on a later copy. It is G9's scene with a retirement.
- **What happens.** The retirement exits with 0. On the later disk, the node withdraws the replacement by itself, and erases it within a second. No curator has withdrawn anything, `log/` has no reading of the run, and `/healthz` gives 200. That was so in all 13 runs that looked at `log/`. In 2 of 10 earlier ones, the retired run was searched again as deposit 2 instead, with no word.
- **Also.** The erasure shows if the loss was accepted before the retirement, too. If only the directory goes back, and the lab is down, the retirement exits with 0 and the replacement stays searched (4 of 4).
- **Cause,** by reading. `close_retired` in `crates/lab/src/machine/chain_upkeep.rs` ends the deposit's links. The later ledger's record is not known to be published, so `stop_or_inherit` takes it for one that "got no receipt", and calls `withdraw`. That file's header assumes so, which is false while a loss is open. It is the kind of erasure that JN2 fears, by another way.
- **Fix.** A file that a node calls off by itself is retired or set aside, and never erased. Refuse to retire a deposit whose removal is an open loss.
- **Probe.** `retirement_erases_a_replacement_with_a_receipt.py`

## Tests

[`retirement_erases_a_replacement_with_a_receipt`](../../checks/probes/removals/retirement_erases_a_replacement_with_a_receipt.py) is expected to fail.
