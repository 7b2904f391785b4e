# G9: A run that is withdrawn at a `damaged` lab comes back as its replacement, once a later disk mends the lab

An independent tester found it by following [the leads of earlier reports](../leads-after-0.3.md). It shows at 99e10d3a too, before the fixes that followed 0.3.0. It is open.

## How it shows

Deposit 2 replaces deposit 1. The lab and the directory go back, so the lab lists the run as deposit 1. `withdraw DIGEST` exits with 0, with "Hits stop within 10 s" and no warning. The node is started on a later copy, as it advises. The run is searched as deposit 2, and nobody is told. Nothing went back after the withdrawal but the lab's own disk.

## Suspected cause

By reading, the withdrawal sees no replacement, and is confirmed although a loss is on record. The later ledger has `LineMark::Published`, which overrules `Closed` in `is_barred` (`lab/machine/lines.rs`).

## Leads

A withdrawal that is confirmed during a loss could also bar the replacements among the lost deposits. A warning to repeat it would help, but would be no fix. Nothing has been tried.

## Tests

The probe `later_disk_revives_a_withdrawn_run_by_its_replacement` is expected to fail, and its control to pass.
