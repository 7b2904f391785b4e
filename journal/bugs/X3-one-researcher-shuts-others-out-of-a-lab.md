# X3, X6, X9, N8, K40: Look-ups, filters, costly searches or long texts shut others out

They were found by independent testers of stress and of clients' records, and K40 by [a review](../review.md). They are open.

## How it shows

One researcher keeps within every limit, and from two fifths to all of another's ordinary batches are refused or lack the lab. K40 has been shown only on a leaf's state machine.

## Suspected cause

- X3: a look-up's reply counts as short by its forms alone, without up to 512 KiB of contexts (`lab/serving/search_job/lookup.rs`).
- X6: each new filter is compared with every value of the lab, on the thread that has its sockets.
- X9: a leaf's window counts a look-up of 2,000 sequences as one spectrum (`search/leaf/holding/mod.rs`).
- N8: costly threads give way only by `nice`, which Linux weighs within one scheduling group. Daemons that share cores each have their own.
- K40: the ration of long texts is for each node (`search/leaf/inbound_limit.rs`), so several together can pass what the leaf's uplink may queue.

## Leads

A lab remembers only 32 filters, so many honest researchers may do what X6 does. Nothing counts a filter's bytes on a thin link.

## Tests

These probes in `checks/probes` are expected to fail, and their controls to pass.

- `floods/contexts_of_lookups_shut_others_out_of_a_lab.py`
- `floods/changing_filters_shut_others_out_of_a_lab.py`
- `floods/lookups_of_sequences_fill_a_thin_link.py`
- `floods/costly_searches_hold_up_a_shared_machine.py`

`labs_that_spend_their_rations_together_do_not_fill_the_uplink` in `crates/search/tests/long_texts.rs` is expected to fail.

The tester saw the probe of X6, with the changing filters, fail in both runs. It passed in both of ours, and we do not know why. The probe of N8 needs four cores.
