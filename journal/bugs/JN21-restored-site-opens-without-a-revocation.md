# JN21: If a site's keepers go back with the directory, a revoked token gets hits

It is open. Found in 0.5.0 by a reading of the journal, the tests and the documents.

## How it shows

**Restores.** In five cases a restored directory opens without a confirmed removal, and obeys a revoked key or token until a node brings it back. One is a directory on empty disks, and another a keeper whose disk went back too. The rule is not proved for three restores that each interrupt a change of the panel.

## Cause

A keeper's disk is trusted, and an empty directory knows no panel (`crates/directory/src/keeping.rs`).

## Proposed fix

Keep the panel in the administrator's folder too, and open an empty directory of a known mesh only by a command.

## As the tester of suspected losses staged it

- **Promise.** REMOVE-10.
- **It takes** one site's disks going back, with the directory and half of the keepers, while the other site is down.
- **What happens.** The revoked researcher gets `complete` answers with hits, until the other site returns. `removals.md` admits this. The other four cases were not tried.
- **Fix.** Open only with over half of the keepers, or have `admin log` repeated before a restored directory serves.
- **Probe.** `restored_site_opens_without_a_revocation.py`

## Tests

[`restored_site_opens_without_a_revocation`](../../checks/probes/access/restored_site_opens_without_a_revocation.py) is expected to fail.
