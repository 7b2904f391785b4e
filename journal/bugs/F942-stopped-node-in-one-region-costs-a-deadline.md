# F942: A lab with nodes in two regions can miss a deadline when one node stops

Found when `checks/probes/coverage/node_in_one_region_stalls.py`, the probe of D11, failed once. It is fixed, and was older than the tree that heals. It costs only coverage, and the answer names the lab.

## How it shows

One of a lab's three nodes dials one region, and the other two dial another. The single node is stopped. Up to four of the next 40 batches then wait out their 3 s, and lack the lab as `deadline`.

To see it, raise the probe's `STOPS` to 24, and run ten copies on a busy machine. Of 9,600 batches, 70 lacked the lab before the tree's change and 65 after it. The probe as it stands failed in 2 of 13 runs after the change, and in none of 12 before.

`checks/probes/coverage/node_in_one_region_stops_often.py` has the longer scene, at one gateway.

## Cause

A leaf bears twice as long a silence as the lab's latest frame with a long deadline took, since its link may be thin (`search/leaf/window.rs`). After a stop of a second, that was 2 s, until a prompt frame showed better.
If the node stopped again first, one leaf waited 2 s, and then its twin did. The gateway tried another region only after their verdict.

Our first guess was a batch that had been hedged to the twin regional. Without the condition for that, 11 and 12 of 960 answers lacked the lab, against 27 with it, side by side.

## Fix

The silence that a leaf expects is at most 25 ms for each spectrum on the way. And a gateway asks the lab's node in another region as soon as the lab is called late.
So a batch of 40 spectra or more can still wait 2 s after such a stop.

## Tests

`node_in_one_region_stops_often.py` ran twice with each build, side by side on a busy machine. Before the fix, 12 and 37 of 960 answers lacked the lab, and after it none did.
Each half has a test of its own: `a_lab_that_has_once_stopped_over_a_few_spectra_...` and `a_lab_that_is_late_in_one_region_is_asked_in_another`.
