# O22: A lab whose `log/` alone takes no writes is called well

An independent tester of the operators' fixes found it. It is a gap in [the fix of P34](P34-status-calls-a-lab-with-a-dead-disk-well.md). It is open.

## How it shows

`log/` is a link to a folder that becomes read-only. Deposits get 503, and `/healthz` gives 200.

## Cause

The trial writes only among the drafts.

## Tests

The probe `trial_write_misses_the_disk_of_the_log` is expected to fail, and its control to pass.
