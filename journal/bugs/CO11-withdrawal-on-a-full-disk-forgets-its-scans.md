# CO11, JN8: A withdrawal on a full disk forgets the deposit's scans

It is open. Found in 0.5.0 by the tester of the core (CO11), and by a reading of the journal, the tests and the documents (JN8).

## CO11, as the tester of the core saw it

- **Promise.** `withdrawal.md`: "Any upload that has one of the deposit's scans is refused with 409". REP-3. `copies.md` admits the gap only for lost files and earlier releases.
- **It takes** one ordinary fault, and a withdrawal is the natural way to make room.
- **What happens.** The withdrawal gets 200, and the file is erased. Once there is room, `spectramesh deposit` saves ten of its scans without a question, and they are searched.
- **Cause.** `keep_hashes` in `crates/lab/src/driver/effects.rs` only logs its error. Its comment says that such a deposit "is asked about", but a library or a plain upload is not.
- **A sound fix.** Write the hashes when the deposit is saved, so that a withdrawal only renames them. Or keep the file, unsearched, until they are saved.
- **Probe.** `withdrawal_on_a_full_disk_forgets_its_scans.py`

## How it shows (JN8)

**One ordinary fault. Ran.** While a node cannot write the hashes of a deposit, as on a full disk, its withdrawal still gets 200 and erases it. A plain upload of the same 50 scans under other titles then got 201, and its hits were served. Section 8 of the contract demands 409.

## Cause

`keep_hashes` in `crates/lab/src/driver/effects.rs` only logs the error. Its comment says that such a deposit "is asked about", but a plain upload or a library is not. The trial put a file in place of both folders of hashes.

## Proposed fix

Stop the hits, but answer 503 and keep the file until the hashes are saved. Or ask about every upload until the curator waives that deposit.

## As the tester of suspected losses staged it

- **Promise.** Contract, section 8, and COPY-6.
- **It takes** a disk with 32 KB free, whose curator withdraws a deposit of 5,000 spectra, as anybody would to make room. The index is on another disk. With the index on the same one it did not show, probably since the purge freed room first.
- **What happens.** `withdraw` exits with 0, both copies of the hashes fail with ENOSPC, and the file is erased. Later, the `deposit` command saves the same file with one more line break, and asks nothing. All 5,000 are searched.
- **Cause.** `keep_hashes` in `crates/lab/src/driver/effects.rs` logs the error, and erases. `may_be` in `verdict/copies.rs` asks about a deposit without hashes only for a run or a watcher.
- **Fix.** Compute the hashes, keep them in memory, and erase only once they are saved. If room is needed first, truncate the file and write them at once. Ask about every upload while a deposit of this release has none.
- **Probe.** `full_disk_loses_the_hashes_of_a_withdrawal.py`, which needs a mount

## Tests

[`withdrawal_on_a_full_disk_forgets_its_scans`](../../checks/probes/removals/withdrawal_on_a_full_disk_forgets_its_scans.py) and [`full_disk_loses_the_hashes_of_a_withdrawal`](../../checks/probes/removals/full_disk_loses_the_hashes_of_a_withdrawal.py) are expected to fail.
