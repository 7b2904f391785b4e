# US12: A sighting cannot be traced once its run is labelled

It is open. Found in 0.5.0 by a trial as a new user.

## How it shows, and why

- **Steps.** A researcher is told `7 / 50`, and writes to the contact. Meanwhile the run gets its table. The curator runs `lab entry 7 50`.
- **Expected.** The scan, or "deposit 8 has replaced it", as `withdraw 7` says. The index is the same there.
- **Got.** "deposit 7 was withdrawn or replaced, so its entries are erased (410 Gone)". `lab deposits` shows only `(withdrawn)`, with no name and no successor. Only its `--json` has `replaced_by`.
- **Breaks.** unidentified.md: "A hit or a sighting names a deposit and an index. Its lab's curator can look that up."
- **Cause.** `crates/lab/src/curators/entries.rs` does not look for the replacement.

## Tests

[`sighting_cannot_be_traced_after_labels`](../../checks/probes/clients/sighting_cannot_be_traced_after_labels.py) is expected to fail.
