# LI7: A lab of under a million spectra on a thin line is missing for 8 to 10 s after any restart, even the directory's

It is open. Found in 0.5.0 by the tester of the limits.

## How it shows, and why

- **Promise.** "Five seconds after a fault ends, its labs are covered again" (LIV-1). The directory's restart does not touch the lab at all.
- **It takes** a lab just under `MAX_SUMMARISED_SPECTRA`, and a line of 4 Mbit/s, on which it is otherwise in every answer. `sizing.md` asks for 8 Mbit/s out at 10,000 spectra a second, and this load is 50.
- **What happens.** After its own restart the lab is `unreachable` for 7.7 s. After the directory's it is `deadline` or `overloaded` until 10.1 s. At 8 Mbit/s those times are 4.4 and 7.7 s. A lab of 1,100,000 on the same lines needs 0.1 and 0 s.
- **Cause.** `publish` (`crates/lab/src/serving/uplink.rs`) sends each leaf the whole outline with its summary as one frame, of over 4 MB here and up to 27 MB. It does so before it offers its route, and again in every new era, when all replies wait behind it.
- **A sound fix.** Offer the route first, since a lab without an outline is only asked more. Send the summary in pieces between the replies, as long replies are sent.
- **Probe.** `outline_keeps_a_thin_lab_out.py`.

## Tests

[`outline_keeps_a_thin_lab_out`](../../checks/probes/coverage/outline_keeps_a_thin_lab_out.py) is expected to fail.
