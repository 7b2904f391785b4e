# LI7: A lab of under a million spectra on a thin line is missing for 8 to 10 s after any restart, even the directory's

It is fixed. Found in 0.5.0 by the tester of the limits.

## How it shows, and why

- **Promise.** "Five seconds after a fault ends, its labs are covered again" (LIV-1). The directory's restart does not touch the lab at all.
- **It takes** a lab just under `MAX_SUMMARISED_SPECTRA`, and a line of 4 Mbit/s, on which it is otherwise in every answer. `sizing.md` asks for 8 Mbit/s out at 10,000 spectra a second, and this load is 50.
- **What happens.** After its own restart the lab is `unreachable` for 7.7 s. After the directory's it is `deadline` or `overloaded` until 10.1 s. At 8 Mbit/s those times are 4.4 and 7.7 s. A lab of 1,100,000 on the same lines needs 0.1 and 0 s.
- **Cause.** `publish` (`crates/lab/src/serving/uplink.rs`) sends each leaf the whole outline with its summary as one frame, of over 4 MB here and up to 27 MB. It does so before it offers its route, and again in every new era, when all replies wait behind it.

## Fix

An outline of over 64 KiB sends its bins first, which makes the leaf forget the lab's summary, and then the route. The whole outline follows in pieces of 8 KiB, under the window of the long replies, and only while none of those waits.
If the era, the numbers or the right to a summary change meanwhile, the lab abandons it, so that no summary arrives after the word that ends it. The leaf charges for the abandoned bytes.

We first meant to send the summary as several small outlines, which needs no new frame. But a lab's two nodes share one summary at a leaf. If one resets it between the other's parts, the last part would claim a summary that lacks the first ones, and ceilings would be too low.
Sending it as an ordinary long reply would have kept look-ups and sightings behind it for the same ten seconds.

## Tests

`an_outline_keeps_a_short_queue_gives_way_to_a_reply_and_can_be_abandoned`. In the probe the lab is back 2.2 s after its own restart, where it took 7.7, and is never missing after the directory's. That was one run of a development build.

## Cost

Three new kinds of frame, on links of level 18. A leaf of 0.5.0 still gets one frame, and so has the old wait. Until the summary is whole, the leaf rules nothing out by it.
