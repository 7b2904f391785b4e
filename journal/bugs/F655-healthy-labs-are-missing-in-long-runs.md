# F655, F657: Healthy labs were missing in long runs

They were found by the audit, the promise check and a run with 2,000 thin labs. They are open. Each cost only coverage, and the answers said so.
[The last checks](../last-checks.md#seen-once-and-not-staged) have the seeds and the figures. F656 has since been traced, as [N6](N6-node-on-a-thin-link-costs-its-lab.md).

## Leads

For F655, an independent tester of clients' records saw far labs missing 4 to 8 s after a restored directory was started. The gateways first read it after 5.1 s, so the time goes in the directory's own recovery.

## Tests

There is none. The two stagings of a restore that [F1001](F1001-slow-deposits-and-behind-on-far-links.md) describes did not show F655 either. F657 showed in one run of three with 2,000 labs, and we have not tried to stage it.

## Proposed fix

A review of 0.5.0 proposed this, and has not tried it. Name retirements as a set, and bisect F340. Send no guess to a lab that has no time for a repair.
