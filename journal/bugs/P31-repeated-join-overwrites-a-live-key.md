# P31: Repeating a `join` that had failed overwrote another node's live key

An independent tester of the operator's tools found it. Release 0.3.0 has it.

## How it shows

A `join` is refused, or cannot reach the registrar. Another invitation is then used on the same folder. Repeating the first command replaces that node's only key, which also seals the lab's names and contexts.

## Cause

`join_again` skipped every check of the folder if the invitation's key file was there, since a try that was cut short had passed them. A failed first `join` leaves that file too.

## Fix

The mesh, the lab and the node's name are always checked, against the certificate alone. It costs nothing.

## Tests

The probe `repeated_join_overwrites_a_live_key`.
