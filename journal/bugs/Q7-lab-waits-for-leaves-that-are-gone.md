# Q7: A lab whose first leaves are gone is missing for 6 s after every restart

It was found by an independent tester of searches. It is fixed.

## Cause

A node that starts gives its first choices 6 s, since a whole mesh may be starting. It did not remember that it had long used others.

## Fix

`tree.json` has the links that last worked. A node that has no link after half a second dials those as well, at home or abroad, and with no directory.

Giving up on a leaf as soon as it refuses a connection would have sent every lab to the first leaf that comes up after a power cut.

## Tests

`restarted_lab_waits_for_leaves_that_are_gone.py` failed before the fix, and now takes 0.6 s. `a_lab_that_restarts_goes_back_to_the_leaves_that_worked` has a lost region too.
