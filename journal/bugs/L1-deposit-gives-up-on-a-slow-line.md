# L1: `deposit` and `lab watch` break off their own upload on a slow line

Found by an independent tester of clients. It is open.

## How it shows

An upload may end only below 8 KB/s, or after 20 s of silence. But 0.8 MB over a steady 12 KB/s gets "did not answer in time" twice, and exit 1. Plain HTTP saves the same file over the same line in 64 s.
With loopback's buffers, as behind `ssh -L`, 3.7 MB fail at 60 KB/s, and 1.8 MB at 30 KB/s. `lab watch` sent 14 MB of that 3.7 MB file in 240 s, and saved nothing.

## Cause

By reading, `client/src/lab.rs` counts chunks of 256 KiB as they are handed to hyper, and not as they leave. Buffers take much of the file at once.
The client then allows 15 s and 1 s for each MiB, then 30 s, and by then `--retry-for` is over. The watcher begins at 15 s each time.

## Tests

`deposit_gives_up_on_a_slow_line.py`. With the argument `tunnel` it stages the second line.
