# X3, X6, X9, N8, K40: Look-ups, filters, costly searches or long texts shut others out

They were found by independent testers of stress and of clients' records, and K40 by [a review](../review.md).

## How it showed

One researcher kept within every limit, and from two fifths to all of another's ordinary batches were refused or lacked the lab. K40 was shown only on a leaf's state machine.

## Causes and fixes

| Id | Cause | Fix |
|---|---|---|
| X3 | A look-up's reply counted as short by its forms alone, without up to 512 KiB of contexts | Both count, so it goes out in pieces |
| X6 | Each new filter was compared with every value of the lab, on the thread that has its sockets | `context/keys.rs` keeps the deposits of each key, so a filter costs what it names |
| X9 | Costly requests did not pass the leaf's window at all, and no cut sheds them | They wait for the window too, weighed with their sequences and their filter. One that is cancelled there never leaves |
| N8 | Costly threads gave way only by `nice`, which Linux weighs within one scheduling group. Each daemon has its own | A costly thread that had to wait for its core rests 16 times as long, down to a twentieth of a core (`lab/niceness.rs`) |
| K40 | The ration of long texts was for each node, so several together passed what the uplink may queue | All labs of a leaf share three rations, which is 24 MiB |

## What we rejected

- We had thought that the window counted a look-up as one spectrum. Weighing it alone would have changed nothing, since the window never saw it.
- At first costly and ordinary requests took turns in the window. An older test showed that an ordinary one then waited for a costly one, so now only costly ones yield.
- A hash set of a filter's keys would still spell out each of 20,000 values for each new filter. One plain index would be copied with the table at each deposit, so it has shards.
- Dropping a merged reply when the uplink is full would be unsafe: its hits may have displaced those of labs in a later reply. So the ration is taken before the merge.

## Tests

| Id | Test | Probe |
|---|---|---|
| X3 | `a_count_with_long_contexts_goes_out_in_pieces` | `contexts_of_lookups_shut_others_out_of_a_lab.py` |
| X6 | `a_filter_is_answered_without_a_look_at_any_context` | `changing_filters_shut_others_out_of_a_lab.py`, which did not always fail before the fix |
| X9 | `search/tests/search/costly_requests.rs` | `lookups_of_sequences_fill_a_thin_link.py` |
| N8 | `a_thread_rests_only_on_a_busy_core_and_keeps_a_share_of_that`, for the rule alone | `costly_searches_hold_up_a_shared_machine.py` |
| K40 | `labs_that_spend_their_rations_together_do_not_fill_the_uplink` | |

## Cost

None of these was measured. On a busy machine a costly search may get a twentieth of a core, where it got a tenth or more. A burst of costly requests waits a few round trips for the window to open,
and on a thin link the lab is `overloaded` for one that has waited 7.2 s. The index of keys takes roughly 100 bytes for each value that only one deposit has.

Three labs that lie can use up the long texts of an honest one at their leaf. A burst of hits of the usual length is not rationed, so by our reading it could still fill an uplink.
