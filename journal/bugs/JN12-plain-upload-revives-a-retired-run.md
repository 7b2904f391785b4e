# JN12: A plain upload revives a retired deposit

Found in 0.5.0 by a reading of the journal, the tests and the documents.

## How it shows

**Plain use. Ran.** After `admin retire`, a plain upload of the same scans under other titles got 201, and gave hits again. Only the commands are asked about retired deposits.

## Cause

`crates/lab/src/machine/verdict/copies.rs`.

## As the tester of suspected losses staged it

- **Promise.** `deposits.md`, of retiring: "This cannot be undone". The command says that "its file cannot be deposited again".
- **What happens.** The same file gets 409, and with one more line break 201. Its hits are back. `copies.md` says that only commands are asked, so the documents disagree.
- **Cause.** `to_compare` and `counts` in `verdict/copies.rs` give a plain upload only the withdrawn deposits.
- **The tester proposed:** Compare every upload with retired deposits too, while the lab has their files or hashes.

## Fix

Every upload is compared with the retired deposits.

## Cost

A plain upload of their scans needs `revive=N`.

## Tests

- [`plain_upload_revives_a_retired_run`](../../checks/probes/removals/plain_upload_revives_a_retired_run.py)
