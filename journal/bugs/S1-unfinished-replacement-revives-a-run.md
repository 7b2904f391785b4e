# S1 and N3: An unfinished `--replace` brought a withdrawn run back

Found by an independent tester of storage, and by another who checked a record of requests under faults. 0.3.0 has it.

## How it shows

A curator interrupts `deposit --replace`, or its node dies, and withdraws the run. The command exits with 0. The lab later finishes the replacement by itself, and the run is searched again.

## Cause

The handler looked at the old deposit once, before it read the upload. A request, the settler and a lone node's restoration all give numbers, and each asked only whether the new file's own digest was withdrawn.

## Fix

[A withdrawal closes the line](../lines.md), by a mark in the ledger. All three ask for a file's fate before they number it. A barred file is erased, and one whose record was already on its way is withdrawn before it is published.
`--replace=NUMBER` overrules only the withdrawals that came before its upload began. That page also has the drafts that failed, the cost, and what stays open.

## Tests

`they_do_so_too_if_runs_are_replaced` in the lab's simulation failed without the fix, and `scripts/plant-bugs lines` plants the cause again. `half_done_lines.rs` there has what 0.3.0 may have left.
The probes are `unfinished_replacement_revives_a_withdrawn_run`, `replacement_by_http_revives_a_withdrawn_run` and `half_done_replacements_are_upgraded`.

## Cost

Each ledger keeps one more digest for each withdrawal.
