# L1: `deposit` and `lab watch` break off their own upload on a slow line

Found by an independent tester of clients.

## How it shows

An upload may end only below 8 KB/s, or after 20 s of silence. But 0.8 MB over a steady 12 KB/s gets "did not answer in time" twice, and exit 1. Plain HTTP saves the same file over the same line in 64 s.
With loopback's buffers, as behind `ssh -L`, 3.7 MB fail at 60 KB/s, and 1.8 MB at 30 KB/s. `lab watch` sent 14 MB of that 3.7 MB file in 240 s, and saved nothing.

## Cause

`client/src/lab.rs` counted chunks of 256 KiB as they were handed to hyper, and not as they left. Buffers take much of the file at once.
The client then allowed 15 s and 1 s for each MiB, then 30 s, and by then `--retry-for` was over. The watcher began at 15 s each time.

## Fix

An upload has a random name, and the client asks the node every 3 s how much of it has come (`client/upload_silence.rs`). The upload counts as moving while that number grows.

Allowing the buffers time to drain at 8 KB/s needs no new request, but would wait eight minutes for a paused node behind 4 MB of them. The socket's own queue cannot see into a tunnel.

## Tests

`an_upload_goes_on_for_as_long_as_its_bytes_arrive`, and the probe `deposit_gives_up_on_a_slow_line`. With the argument `tunnel` it stages the second line. The two files are now saved in 65 s and 63 s, and each is sent once.

## What it cost

One small request every 3 s, on a second connection. A node of 0.3.0 does not answer it, so uploads to such a node give up as before.
