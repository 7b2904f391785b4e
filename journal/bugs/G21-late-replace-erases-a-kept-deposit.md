# G21: A late `--replace` erased the deposit that its curator had since confirmed

An independent tester of the fixes of replacements found it. It is a gap in the fix of [G17](G17-late-replace-withdraws-a-later-reading.md), and did not come from it.

## How it showed

A proxy takes a `--replace` with a wrong `--column`, and gives 504. The curator sends the right column with `--replace`, and gets a receipt for deposit 1, which was right all along. The proxy then delivers the first upload, which gets 201. Deposit 1 is withdrawn, and its peptides have no hits.

## Cause

G17's guard is a count of deposits, which keeping a deposit does not change. The note that a deposit was kept was overruled by any upload that arrived after it, whenever that was sent.

## Fix

`GET /v1/removals` also counts those notes, and the command sends the count in `SpectraMesh-Seen`. If it has changed, an upload overrules no note, and gets 409. A client that sends no count is not guarded.

A first draft checked the count while the file was staged. That missed an upload whose file the lab already had, and a deposit that was kept while the file was being read. So the machine checks it in the very step that overrules the notes.

## Tests

`a_late_replacement_spares_a_deposit_that_was_kept_since_it_was_sent` in `custody/racing_copies.rs`, `a_replacement_overrules_no_keeping_that_its_sender_has_not_seen` in the lab's simulation, and the probe `held_up_replace_erases_a_kept_deposit`.

## Cost

The count is of the whole lab. So replacing a deposit that was once kept also gets 409 if another command keeps another deposit during the upload, and must be repeated.
`GET /v1/removals` looks at each of the lab's records.
