# U41: The same command revives a withdrawn run once its table has grown

## How it showed

Two runs shared a table, and one was withdrawn. A third run's rows were added, and the command was repeated. One more match of each old run passed, so the withdrawn run was searched again, and the live one was doubled.

## Cause

A run was known by the digest of its file and the whole table. 0.4.0 also recorded eight bytes of the digest of the run's own file, but only at level 16, and no record changes later.

## Fix

The lab knows a run by [spectrum hashes](../spectrum-hashes.md), and keeps those of a withdrawn deposit.

What is left is a limit. If an earlier release has erased a run, and its record names no file, then nothing at the lab depends on that run's scans, so no rule can tell a copy from a new run.
The lab asks about each new run until the curator shows it the old files, or waives the question once. A record does not say whether it names its file, so every erased conversion counts.

## Tests

`a_grown_table_neither_revives_nor_doubles_a_run`, `a_run_whose_hashes_are_gone_is_asked_about_until_it_is_shown_or_waived`, and the probes `grown_table_revives_a_withdrawn_run` and `run_from_before_level_16_is_revived`.
