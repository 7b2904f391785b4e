# F960: A run fails on a home uplink

It was in 0.2.0. No answer was wrong, but the researcher got none.

## How it shows

`search` of 2,000 spectra with 600 peaks each, over an uplink of 10 Mbit/s, in an idle mesh. The bytes need 12 s. The command gave up after 129 s, and had sent 139 MB by then.

## Cause

The deadline runs from a request's first byte. The client sent every peak as plain JSON, which made a batch of over 1 MB, and four batches shared the line.
So each needed four deadlines to arrive. The client then sent the same four again, and a late answer even shortened the deadline that it asked for.

## Fix

A batch carries only the peaks that the score reads, in gzip. After a late answer the run halves its batches in flight, and then their size. It also asks again for the labs that the deadline has cost it.
[whole-runs.md](../whole-runs.md) has the design.

## Tests

`checks/probes/clients/run_fails_on_a_home_uplink.py` is the scene above. Without the fix it failed again, after 40 s and 45 MB. With it, it takes 0.5 s; 4.8 s at 2 Mbit/s, and 29 s at 0.5 Mbit/s. `a_thin_line_is_kept_busy_and_costs_no_lab` has lines that are too thin even for one trimmed batch.
