# F655, F656, F657: healthy labs were missing in long runs

They were found by the audit, the promise check and a run with 2,000 thin labs. They are open. Each cost only coverage, and the answers said so.
[The last checks](../last-checks.md#seen-once-and-not-staged) have the seeds and the figures. Nobody has traced them, so they have no test of their own.
