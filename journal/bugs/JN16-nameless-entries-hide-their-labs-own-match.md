# JN16: A lab's nameless entries hide its own match

It is open. Found in 0.5.0 by a reading of the journal, the tests and the documents.

## How it shows

**Plain use, with deposits of 0.4.0.** A guarded lab's nameless entries fill its ten hits, and hide its true matches from `identify`, which names the lab.

## Cause

`crates/search/src/gateway/nameless.rs` filters after the lab's cut.

## Proposed fix

An option of level 17 by which the lab leaves them out.

## As the tester of suspected losses staged it

- **Promise.** Contract, section 8: "`identify` ignores such hits from any lab."
- **It takes** ten such entries, saved by 0.4.0 at a guarded lab.
- **What happens.** The run is `complete`, and has no match. It does warn, and names the lab.
- **Fix.** The lab leaves them out before its cut, by an option of level 17.
- **Probe.** `nameless_entries_hide_their_labs_own_match.py`, with `SPECTRAMESH_OLD`

## Tests

[`nameless_entries_hide_their_labs_own_match`](../../checks/probes/identification/nameless_entries_hide_their_labs_own_match.py) is expected to fail.
