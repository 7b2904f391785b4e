# U41: The same command revives a withdrawn run once its table has grown

An independent tester of the clients found it in 0.3.0. It is open.

## How it showed

Two runs share a table, and one is withdrawn. A third run's rows are added, and the command is repeated. The q-values move, so one more match of each old run passes. The withdrawn run is searched again, and the live one is doubled.

## Cause

A run was known by the digest of its file and the whole table, or by its exact entries. Nothing stood for the run itself.

## Leads

We had a node note the hashes of eight spectra before it withdraws a converted deposit, and ask the command about files that have over half of them.
That asked too often: the probes `superseding_refuses_a_valid_deposit` and `kept_deposit_is_compared_with_nothing` failed, and so did the test `watch_never_brings_a_withdrawn_run_back`. So it was left out. The question may have to spare an upload with `--replace`.

Noting the digest of every run's file as it is deposited would be exact. But the lab's nodes send each other all their marks whenever one is new, and each deposit would wait for one more write of the directory.

## Tests

The probe `grown_table_revives_a_withdrawn_run` is expected to fail, and its control to pass.

A later fix passed this probe, [and was undone](../closing-checks-0.4.md).
