# G21: A late `--replace` erases the deposit that its curator has since confirmed

An independent tester of the fixes of replacements found it. It is a gap in the fix of [G17](G17-late-replace-withdraws-a-later-reading.md), and did not come from it. It is open.

## How it shows

A proxy takes a `--replace` with a wrong `--column`, and gives 504. The curator sends the right column with `--replace`, and gets a receipt for deposit 1, which was right all along. The proxy then delivers the first upload, which gets 201. Deposit 1 is withdrawn, and its peptides have no hits.

## Cause

By reading, G17's guard is a count of deposits, which keeping a deposit does not change. The note that a deposit was kept is overruled by any upload that arrives after it, whenever that was sent.

## Leads

`GET /v1/removals` and `SpectraMesh-Seen` could also tell which of those notes the sender has seen, so that an upload overrules no other. That changes the API, and we have not tried it.

## Tests

The probe `held_up_replace_erases_a_kept_deposit` is expected to fail.
