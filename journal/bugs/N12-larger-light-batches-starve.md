# N12: In a light crowd, slightly larger batches starved

An independent tester of overload found it in the cure of [F1240](F1240-busy-labs-get-no-surge.md). No release has it.

## How it showed

A crowd sent twice what the mesh carries, in batches of 10 spectra, and 52% were good. Researchers who sent less, in batches of 20, got 9%.

## Cause

A batch could be ahead of the light quota by as much as it was smaller than a full one. A crowd uses up its margin, and so leaves no room for any larger batch.
[N10](N10-large-batch-shuts-a-researcher-out.md) had the same cause, and its fix only bounded the wait.

## Fix

The margin is measured from [the usual batch](../quota-of-work-in-flight.md#the-usual-batch), so larger batches give way only while they have half of the work. That page has the cost.

## Tests

`larger_batches_get_about_the_share_of_the_crowd_that_they_are_in`, and `checks/probes/overload/larger_light_batches_starve_in_a_crowd.py`.
