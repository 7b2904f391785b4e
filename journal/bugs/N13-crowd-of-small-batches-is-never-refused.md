# N13: A full mesh never refused a crowd of small batches

An independent tester of overload found it in the cure of [F1240](F1240-busy-labs-get-no-surge.md). No release has it for light researchers.

## How it showed

In the scene of [N9](N9-light-crowd-gets-partial-answers.md), batches had two spectra, and the links carried 50 of the 100 spectra that came in a second. None was refused, and half lacked labs throughout.

## Cause

Two margins of the quota were measured in full batches, whatever the batches really were. Each gateway let in at least 100 spectra a second, and small batches could be nearly 200 spectra beyond the quota.

## Fix

Both are measured in [the usual batch](../quota-of-work-in-flight.md#the-usual-batch). So is the floor of the heavy quota, which was 100 spectra a second in 0.3.0 too.
A small load can therefore be refused during a fault that slows a fifth of the labs, where it got partial answers.

## Tests

`a_crowd_of_small_batches_is_refused_and_not_answered_in_part`, and `checks/probes/overload/crowd_of_small_batches_is_never_refused.py`.
