# D16: overload is called `unreachable` (still open)

## How it showed

[The promise check](../promise-check.md) saw three things. Labs were `unreachable` while every node was up and only slow. One replica's trouble during a withdrawal left a healthy lab `behind` for 4 s.
And 64 batches were refused under a light load, beside a refill.

## Cause

A gateway or a regional calls the labs of any silent aggregator `unreachable`. The causes of the other two are not known, and they have no probe yet.

## What was tried

Nothing yet.

## Tests

These are expected to fail: `probes/slow_aggregators_pass_for_no_path.py`.
