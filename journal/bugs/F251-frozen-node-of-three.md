# F251: a node of three that was frozen with its leaf vouched for an old pin

Found by a developer, while fixing another bug.

## How it showed

It was one case of [F140](F140-two-frozen-machines.md), found by reading. A gateway was cut off from the directory. One node of a lab of three was frozen for 14 s with that gateway and the aggregators, clocks too,
while the other two acknowledged a deposit. It could not reach them when it woke. For 3.5 s, 87 answers covered the lab and lacked that deposit, which was up to 17 s old.

## Cause

The node relied for 4 s on what a peer had said, and only its leaf's stopwatch could show that more time had passed ([F75](F75-frozen-lab-vouches.md)).

Any node also excused a pin that had been complete 8 s ago by the same clocks. On a second try that was sound, since the lab had named the pin after the batch came. But the rule also held on the first try
of a lab that must vouch although the view is fresh, as after a restart of the directory. There a lab of any size could have excused an old pin after a freeze. That was found by reading.

## Fix

Vouching rests on no clock (`lab/machine/lease.rs` has the argument).

- A node of three asks its peers in numbered rounds. A request notes the number of the next round when it comes, and is [held](F250-slow-index-leaves-lab-missing.md) until a peer has answered in that round or a later one.
  Each peer has one question under way at a time, so one round serves all the requests that came meanwhile. If both peers have failed, or none has answered for a second, the node is `unproven` at once.
- No first try excuses anything. A second try says that its pins were named after the batch came (`has_fresh_pins`), and then whatever came later is excused, for any time.

The leaf's stopwatch is no witness any more, and a node no longer waits before it takes up a new link ([F113](F113-unproven-on-a-new-link.md)).

## Tests

`crates/lab/tests/simulation/frozen_node.rs` freezes a node during a deposit and during a withdrawal, and fails without the fix. So does `checks/probes/freshness/frozen_node_of_three_vouches.py`.
`crates/search/tests/search/held_requests.rs` has the rule for rounds, and `a_lab_in_doubt_excuses_nothing_at_first` in `cut_off_gateway.rs` that for first tries.

The tests of the 4 s, the 8 s and the stopwatch, in `lease.rs` and `clock_witness.rs`, went with those rules. `an_as_of_search_has_as_long_as_any_other_to_hear_of_a_retirement` allowed a first try to lack a recent retirement.
It has given way to `an_as_of_search_needs_all_the_retirements_and_not_all_the_deposits`, which allows none.
The lab in `renumbering.rs` excused any pin by its clock. Its batch now has fresh pins, to the same effect.

## Cost

All of it is paid only while labs must vouch. Labs of one or two nodes ask nobody.

- A search at a lab of three waits for one or two round trips to its quicker peer, and each frame from a leaf can cost a comparison with each peer.
- A node of three that has lost both peers is `unproven` at once, where it went on for 4 s. So it is if one is down, and the other takes longer than half of a request's time.
- A lab that deposits just after the directory has restarted may be asked twice.
- The search protocol is 18.

## Review

By reading, a round's number is published before its questions leave, so no answer to an earlier question can pass for it. In [the runs of F140's review](F140-two-frozen-machines.md#review), labs of three vouched for over 600 answers
at gateways that were cut off, while they deposited and withdrew. None was `unproven`, and none lacked anything that it had acknowledged. The load was light. The probes of F251, F75 and F113 pass.
