# F942: A lab with nodes in two regions can miss a deadline when one node stops

Found when `probes/node_in_one_region_stalls.py`, the probe of D11, failed once. It is open, and older than the tree that heals. It costs only coverage, and the answer names the lab.

## How it shows

One of a lab's three nodes dials one region, and the other two dial another. The single node is stopped. Up to four of the next 40 batches then wait out their 3 s, and lack the lab as `deadline`.

To see it, raise the probe's `STOPS` to 24, and run ten copies on a busy machine. Of 9,600 batches, 70 lacked the lab before the tree's change and 65 after it. The probe as it stands failed in 2 of 13 runs after the change, and in none of 12 before.

`probes/node_in_one_region_stops_often.py` has the longer scene, at one gateway.

## Cause

It is not known. A gateway tries another region only for a lab that it awaits nowhere (`search/relay/dispatch.rs`), so we would look first at a batch that was hedged to the twin regional.

We tried that: without the condition for `OtherRegion`, 11 and 12 of 960 answers lacked the lab, against 27 with it, side by side. So it is at most half of the cause, and we did not keep the change.
