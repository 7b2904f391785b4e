# O25: A restored registrar tells restored replicas their old addresses

An independent tester of the operators' fixes found it. It was a gap in [the fix of P10](P4-restore-by-the-guide-gets-stuck.md).

## How it showed

The directory and the administrator's folder were restored from before the replicas moved. They stayed `joining`, although `admin.toml` was corrected.

## Cause

The registrar gave only the addresses that it had learnt, and those came from the backup.

## Fix

For each replica, the registrar gives the address in `admin.toml` too. A node takes the learnt one if that answers, since the other may be the registrar's own tunnel. Otherwise it takes the listed one, if that answers.

## Tests

The quick test is `an_address_that_the_registrar_lists_counts_if_the_learnt_one_is_dead`, and the probe is `restored_registrar_tells_old_addresses`.

## What it cost

The registrar's reply has another form. Release 0.3.0 neither asks nor answers that question.
