# V22: An old lab far from the directory again needs over five seconds after a restart

The closing run of the slow probes found it. It is open, and no fix has been tried.

## How it shows

The two probes of [E7](E7-old-lab-restarted-slowly.md) allow 5 s. On a busy machine:

| Probe | 0.3.0 | cfd37781 | 276d06fd |
|---|---|---|---|
| `restart_rereads_every_record`, side by side | 4.0 s | 5.2 s | 5.2 s |
| The same, among the other probes | | | 5.5 s |
| `old_lab_restarts_slowly`, whose young lab took 2.4 s | | | 6.1 s |

## Cause

It is untraced. Since the fixes of N5 and S10, a start reads 256 records and the lab's marks, so it probably takes more round trips.

## Tests

Both probes are unchanged, and are now expected to fail.
