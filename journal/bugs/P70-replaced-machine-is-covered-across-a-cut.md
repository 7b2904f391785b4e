# P70: A lab that moved during a cut is still covered through its old machine

An independent tester of the operator's tools found it. 0.3.0 does not revoke the old key at all. It is mended where the registrar reaches the site, and open where it does not.

## How it showed

A site with a gateway, its aggregators and a lab's only machine was cut off. The lab moved with `admin invite --replace` and `join`, which both exited with 0.
The site's gateway went on covering the lab through the old machine. It lacked a new deposit, and gave the hit of a withdrawn one, also to a blocked researcher.

## Cause

The registrar revoked the earlier key and answered at once. It was the one removal that nobody handed on or awaited.

## What is mended

The registrar awaits the revocation as the administrator's commands do, and so hands it to the aggregators that it can reach. It holds up no other lab's `join` meanwhile.
If the revocation is not settled, it logs that, and names the nodes in a line before the certificate. `join` sets the node up, warns, and exits with 3, or starts the node if it was to.

`join` of 0.3.0 is sent the certificate alone, so only the registrar's log warns then. A registrar of 0.3.0 sends no such line.

## What is left

If the registrar has no path to the site, the old machine answers there until it is stopped, the cut ends, or `check-removals` is run from a machine that has one.
That is the wrong answer that the tester saw, now with a warning. No further fix has been tried.

A `join` that is repeated after it has finished asks nobody and exits with 0 ([P80](P80-repeated-join-forgets-its-warning.md)), so the warning points to `admin check-removals`. At level 15 the warning can be missing ([P82](P82-replaced-machine-answers-at-level-15.md)).

## Tests

The quick test is `join_names_a_gateway_that_has_not_heard_of_the_replaced_key`.
The tester's probe, `replaced_machine_is_covered_beyond_the_registrar`, cuts the registrar off from the site too. It is expected to fail, and its control to pass. It has its first verdict, and now also counts as staged if `join` exits with 3.

Two probes that are less strict pass. `join_is_silent_about_a_cut_off_gateway` has the same cut, and demands only the warning and 3.
In `replaced_machine_is_covered_across_a_cut` the registrar reaches the site, and the old machine must no longer be covered.

## Cost

A `join` that replaces a key waits until the gateways have confirmed. If one is down, that takes 5 s, and at most 15 s, and `join --no-start` exits with 3.
