# E13: `status`, `/healthz` and a benchmark said what was not so

Found by the testers of 8bd944f.

## How it showed

These are the other faults of E13, beside [the lost index folder](E13-lost-index-folder.md).

1. After a rolling restart of the replicas, `status` called a mesh with dead nodes healthy (`checks/probes/operating/status_forgets_a_dead_gateway.py`).
2. `/healthz` blamed a peer for the whole of a refill from that very peer (`checks/probes/operating/healthz_blames_a_peer_that_is_back.py`).
3. `status` was content with a lab of two that refused deposits, because one node was down.
4. It was content with certificates that were about to end.
5. `cores_needed` was 5 to 18 times too high on thin links.
6. `bench mesh --kill-at 999 --seconds 6` passed.

## Cause

The list of nodes lived only in the replicas' memory, for an hour. A refill's failure was cleared only at the end of a pass. No node reported its peers or its
certificate. All of a lab's processor time was scaled up, and divided by one if it had taken no spectrum. The benchmark's verdict did not look at the kills.

## Fix

1. `status` also expects every gateway and aggregator that the administrator's folder has certified and not revoked.
2. The failure is cleared when a file arrives.
3. A node that reaches no peer tells `status`. Its `/healthz` warns, and stays at 200 because the node can be searched.
4. Every node, replicas too, reports a certificate in its last 14 days.
5. The lab times its searches, and adds only what the shed spectra would have taken.
6. A run with `--kill-at` passes only if something was killed within the measured time.

## Tests

- `status_remembers_a_dead_node_until_it_is_revoked` and `status_names_certificates_that_are_about_to_end`, in `cli/tests/operating/watching.rs`.
- Both tests of `lab/tests/lab/health.rs`.
- `time_that_did_not_go_into_searching_is_not_scaled_up`, in `lab/src/serving/capacity_report.rs`. The older test there now says that all its time went into searching, and expects the same figures.
- `a_run_whose_kill_never_happened_does_not_pass`, in `cli/tests/federation/benchmark.rs`.

`a_running_lab_renews_its_certificate_and_one_revocation_covers_both` required `status` to be content with a certificate of one day, and so required the bug.
It now wants the lab covered and its certificate named, and `status` content after the renewal.

## Cost

A gateway or aggregator that was retired, or certified and never started, is in trouble until its certificate is revoked. A folder that was restored from a backup knows
later nodes only while the replicas do. `cores_needed` leaves out the cost of the frames that the shed batches would have come in.
