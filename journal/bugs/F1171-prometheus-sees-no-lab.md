# F1171: Prometheus could not say which lab was missing, or how long researchers waited

Found by following the operator's guide. It was in every release.

## How it shows

Labs have no open port, so a remote Prometheus could scrape only gateways. Those said how many labs were up, but not which, and counted neither partial answers nor the wait.

## Fix

`admin metrics`, new series at the gateways, and `deploy/monitoring`. [Metrics and alerts](../metrics.md) has the design.

## Tests

`checks/probes/operating/prometheus_names_a_failed_lab.py`, with a real Prometheus, and `cli/tests/operating/metrics.rs`.
