# C8: costly searches shut others out of a lab

Found by the testers of 8bd944f.

## How it showed

- Replies to k = 100 filled a link of 100 Mbit/s, and the ordinary batches were shed for it (`checks/probes/floods/costly_replies_shut_others_out_of_a_lab.py`).
- One token's open searches made others' look-ups miss their deadline (`checks/probes/floods/one_token_starves_lookups.py`).
- A legal reply of 35 MB made both leaves close the lab's link (`checks/probes/floods/oversized_reply_drops_lab_for_everybody.py`).

## Cause

All replies shared one queue on the link. The costly threads took turns among jobs, and not among researchers. A lab never looked at the size of a reply.

## Fix

- Costly replies, and any over 1 MiB, go out in pieces of 32 KiB between the other frames. The leaf acknowledges each piece, and the lab
  aims at a queue of 20 ms on the link. Researchers take turns, and a reply that nobody waits for is dropped.
- Researchers take turns on the costly threads too. One part of an open search can take seconds, so there is one thread more than any one researcher may have.
- A lab answers `overloaded` in place of hits that its leaf could never accept. That is decided for each reply, so old deposits are safe.

## Tests

`a_thin_link_keeps_a_short_queue_and_researchers_take_turns_on_it`, in `lab/src/serving/long_replies.rs`. `one_researcher_never_has_all_the_costly_threads` and
`long_hits_stay_off_the_ordinary_way_and_those_that_no_leaf_takes_are_refused`, in `lab/src/serving/search_job/tests/fairness.rs`.

`a_lab_that_runs_out_of_time_never_claims_coverage` plays a leaf, and so now joins pieces. It asserts what it did before.

## Cost

The protocol between lab and leaf has three new kinds of frame. A reply of 2 MB takes about three round trips more. A leaf may hold 16 MiB more for each link,
and a lab may run one more thread.

## Review

The code was read for mixed replies, deadlock and growth. Pieces leave under one lock and for one frame at a time, and each link has its own joiner.
A joined frame is decoded and paid for as any other. A node has at most four links to a leaf, so its unfinished frames add at most 64 MiB there.
A frame that has begun is sent to its end even if nobody waits for it, which on a very thin link delays other costly replies, and no ordinary one.
