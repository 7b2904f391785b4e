# JN3, CO12: A late `replace=known` erases a later reading

Found in 0.5.0 by a reading of the journal, the tests and the documents (JN3), and by the tester of the core (CO12).

## How it shows (JN3)

**One delayed request, by plain HTTP.** An upload with `replace=known` that was held up withdraws and erases a later reading, or a deposit that its curator has kept since. Both had receipts.

## Cause

The guard is the optional header `SpectraMesh-Seen`, which only our commands send (`crates/lab/src/machine/verdict/mod.rs`).

## As the tester of suspected losses staged it

- **Promises.** GEN-3 and REPLACE-3.
- **It takes** one delayed plain upload. It needs no `sources`: `unidentified=keep` and `skip_invalid=true` read one file in two ways.
- **What happens.** Deposit 3, with a receipt, is withdrawn and erased. Deposit 4 then publishes the unidentified spectra that the curator had just taken back.
- **Cause.** `is_unseen` in `verdict/mod.rs` needs the optional header.
- **The tester proposed:** Answer 428 to `replace=known` without it. The probe's client then sends it.

## CO12, as the tester of the core saw it

- **Promise.** `promises.md`: "No earlier or failed write undoes a confirmed correction." GEN-3 and REP-3. `api.md` admits it for clients that leave out two optional headers.
- **It takes** one delayed request.
- **What happens.** A late `PUT` of a context gets 200, and undoes a confirmed correction. A late `replace=known` gets 201, and erases a later reading that has a receipt. A late `replace=1` gets 201, and brings back a run whose withdrawal was confirmed.
- **Cause.** `SpectraMesh-Context-Version` (`crates/lab/src/curators/context.rs`) and `SpectraMesh-Seen` (`crates/lab/src/machine/verdict/mod.rs`) are optional.
- **The tester proposed:** Answer 428 without the header wherever the request could undo something. CO6, CO9 and CO10 show that the header does not suffice yet.

## Fix

`replace=known` without `SpectraMesh-Seen` gets 428 if it would replace a deposit, and so does `replace=N` of one that was kept. See [the rule for changes](../named-and-seen.md). A plain repeat of a replacement no longer counts as keeping the new deposit, or that could never be replaced without the header.

## Cost

Such scripts must send the header.

## Tests

- [`late_plain_replace_erases_a_later_reading`](../../checks/probes/removals/late_plain_replace_erases_a_later_reading.py)
- [`late_plain_request_undoes_a_later_one`](../../checks/probes/removals/late_plain_request_undoes_a_later_one.py)
- `a_repeated_replacement_leaves_its_deposit_open_to_a_plain_one` in `crates/cli/tests/custody/late_changes.rs`
