# Q7: A lab whose first leaves are gone is missing for 6 s after every restart

It was found by an independent tester of searches. It is open.

## How it shows

The two leaves in a lab's file are stopped and revoked, and the lab has moved to others. Each restart leaves it missing for 6.1 s, in place of 0.1 s.

## Suspected cause

`directory/tree/ranking.rs` ranks a listed leaf first even if it is in no chart, and `plan.rs` gives it 6 s although the connection is refused at once.

## Tests

`checks/probes/coverage/restarted_lab_waits_for_leaves_that_are_gone.py` is expected to fail, and its control to pass.
