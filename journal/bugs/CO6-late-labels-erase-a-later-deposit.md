# CO6, CL18: A late upload of labels withdraws and erases a later deposit

Found in 0.5.0 by the tester of the core (CO6), and by the tester of the clients (CL18).

## CO6, as the tester of the core saw it

- **Promise.** `api.md`: "With the header as `TAG/DEPOSITS`, `replace` takes no later deposit unless it names that one's number, and gets 409. So a copy of the upload that arrives late withdraws no later deposit." `replacing.md`: of two replacements "only the first is saved". GEN-3.
- **It takes** one delayed request, from the project's own command. A whole run is deposit 1. The command of "Adding labels later" fails with a proxy's 504. The curator sees that the table was wrong, and sends the right one, which gets its receipt as deposit 2. Then the first upload arrives.
- **What happens.** It has `SpectraMesh-Seen: 0/1/0`, and still gets 201. Deposit 2 is withdrawn and erased, and the wrong peptides are searched in its place. No client ever sees that receipt.
- **Cause.** `seen.deposits` is compared only with the record of the upload's own files (`found.is_unseen` in `crates/lab/src/machine/requests/upload.rs`, used in `judge_files`). A deposit that `labelled_otherwise` or `old_conversion` picks in `verdict/copies.rs` is never held against it. It is not the case of plain HTTP without the header.
- **The tester proposed:** In `judge_copies`, refuse with `Objection::Overtaken` whenever `Replace::Known` picks a deposit beyond `seen.deposits`, or one that has come since the upload was first judged. This is needed beside the fix of CO3, since both tables may label the same scans.

## CL18, as the tester of the clients saw it

- **Promise.** replacing.md: of two replacements of a deposit "only the first is saved". api.md: with `SpectraMesh-Seen: TAG/DEPOSITS`, "`replace` takes no later deposit unless it names that one's number ... So a copy of the upload that arrives late withdraws no later deposit". REP-2: a replacement with a receipt is never lost.
- **It takes** no fault: two uploads that label one whole run overlap. The first is `deposit --keep-unidentified --replace`, or `lab watch` by itself, on a slow line. A retry or a request that a proxy has held would do the same.
- **What happens.** The curator's corrected table gets its receipt as deposit 2, with 200 labels. The earlier upload then arrives, withdraws and erases deposit 2, and leaves its own 10 labels. Both commands exit with 0.
- **Cause.** The lab applies `seen.deposits` only to a deposit of the same *sources* (`is_unseen` in `crates/lab/src/machine/requests/upload.rs`, line 240). The new path without a number, `Judge::labelled_otherwise` in `verdict/copies.rs`, takes whichever deposit of that file is live when the upload is judged. The watcher sends no `Seen` at all (CL10).
- **The tester proposed:** Apply `seen.deposits` to whatever deposit `replace=known` resolves to, `old_conversion` too. Let the watcher name the unlabelled deposit by number and digest, with the tag.

## Fix

`refuse_unseen` holds whichever deposit `replace=known` comes to against the count that its sender had seen. The watcher replaces by number. See [the rule for changes](../named-and-seen.md).

## Cost

Nothing beyond the rule.

## Tests

- [`late_labels_erase_a_later_deposit`](../../checks/probes/removals/late_labels_erase_a_later_deposit.py)
- [`late_labels_withdraw_a_later_deposit`](../../checks/probes/removals/late_labels_withdraw_a_later_deposit.py)
