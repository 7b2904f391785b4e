# JN11: A late replacement revives a withdrawn run

Found in 0.5.0 by a reading of the journal, the tests and the documents.

## How it shows

**One delayed request, by plain HTTP. Ran.** An upload with `replace=N` that arrives after N's confirmed withdrawal gets 201, and the run is searched again. Section 8 allows that for a curator who means it, but the lab cannot tell a late request from such a one.

## Cause

`crates/lab/src/machine/requests/removal.rs`, and the optional `SpectraMesh-Seen`.

## As the tester of suspected losses staged it

- **Promise.** REMOVE-1, and `withdrawal.md`: "A replacement that has no number yet is called off, on whichever node it lies."
- **What happens.** A plain `replace=1` lies in a paused node's socket. The withdrawal of 1 gets 200 at another node. The first wakes, gives 201, and the run is searched again.
- **Cause.** `named` in `verdict/copies.rs` takes any `replace=N` of a withdrawn N, and `SpectraMesh-Seen` is optional.
- **The tester proposed:** If N is withdrawn, require that header or `revive=N`.

## Fix

`replace=N` of a deposit that is gone gets 428, unless it has `SpectraMesh-Seen` or `revive=N`. See [the rule for changes](../named-and-seen.md).

## Cost

Such scripts must send one of the two.

## Tests

- [`late_plain_replace_revives_a_withdrawn_run`](../../checks/probes/removals/late_plain_replace_revives_a_withdrawn_run.py)
- [`late_plain_request_undoes_a_later_one`](../../checks/probes/removals/late_plain_request_undoes_a_later_one.py)
