# F1203: A lab that came and went fired no alert

## How it shows

A lab that is missing for two minutes out of three, as one that runs out of memory after each start, never fired any alert.

## Cause

Each scrape that finds it searched starts the delays of `LabMissing` and `LabNeedsAttention` anew.

## Fix

`LabComesAndGoes` looks at the whole last hour. It asks for both five losses and a tenth of the time, so that neither one repaired outage nor a few late replies fire it. Averaging in `LabMissing` itself would make that slow to clear.

## Test

The second scene of `deploy/monitoring/alerts.test.yml`, in which no alert fired without the fix.
