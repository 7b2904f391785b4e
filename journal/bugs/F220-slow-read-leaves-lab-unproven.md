# F220: a healthy lab that has just deposited is `unproven`

Found by the promise check.

The fix of [F114](F114-frozen-hub.md) caused it.

## How it showed

In [the promise check](../promise-check.md), seeds 5801 to 5803, healthy labs were `unproven` for up to 2 s at a time, while the nodes' cores were full.
In most spells the directory had its majority, and in one such second no node had any fault. The promises give that reason only for a directory that is silent or has just restarted.

At a gateway that was cut off, seed 5803 also lost labs of one node for a tenth of a second, four times, each while a deposit was under way there. Those batches had half of their time left.

On an idle mesh, a lab took a deposit, and then one replica of three and another lab were stopped for one batch of 600 ms. Three of six answers lacked the first lab. At b6419d2 none did.

## Cause

If no read of the directory comes in time, the labs must vouch, and each that has a new deposit must be asked again. That try began only when the first had ended.
So one slow lab, which kept the first try waiting until the deadline, cost the batch all of those. And an ordinary read waited for whichever replica the gateway preferred, even one that had stopped.

A lab also could not vouch while it had published a deposit and not yet indexed it. That is [F250](F250-slow-index-leaves-lab-missing.md).

## Fix

- A lab is asked again as soon as it has said that it is ahead, within the same batch (`search/gateway/next_try.rs`). Aggregators pass that word up at once.
- Another of the lab's nodes may still cover the older pin. Such a reply is dropped whole, since its hits may have displaced others, and its other labs are asked again.
- Since [F140](F140-two-frozen-machines.md), a read needs only the leader and a majority.

## Tests

The first two tests of `crates/search/tests/search/changing_pins/`, and `a_lab_that_is_ahead_is_covered_although_the_others_are_paused` in the simulation. `checks/probes/coverage/slow_read_leaves_lab_unproven.py` failed before, and passes now.

The tests of `cut_off_gateway.rs` that made the second try by hand now let the gateway make it. `a_lab_that_is_behind_is_asked_again_only_for_a_new_pin` went with its rule: since F250 a lab that is about to reach its pin holds the request.

## Cost

Once a lab is ahead, its aggregators stop holding that batch's results back, so their parents get more and smaller replies.

## Review

No way was found for a retired deposit's hit or a missing lab's to stay, for a count to go wrong, or for a reply to cause a panic. Each try has the batch's number, so a lab charges once.

By reading, the first version let one lab cost all others of its region a second search in every batch of a healthy mesh. It had only to say that it was ahead, and then cover its old pin.
Now a pin moves only for a lab that had to vouch, and a relay empties such a reply before it merges it (`a_lab_that_is_ahead_and_then_covers_its_old_pin_costs_the_others_nothing`).
A lab that must vouch can still do it through two leaves. A lab of the first wave that is stalled or behind is now asked again too, since its outline may rule it out.

The probes of F220, F190 and D10 pass, and [F140's review](F140-two-frozen-machines.md#review) has the runs under steady deposits and withdrawals.
