# V7: One crash stops a directory of three that has a replica down

It is the rest of [K44](K44-one-restart-stops-the-directory.md), which an independent tester of the known issues found. It is open.

## How it shows

One replica of three is down, and another is killed and starts again on its own disk. There is no receipt until the third returns, if only on an empty disk. Nothing is lost. Five replicas bear this.

## Why it has no cure

Let A keep running, B restart and C be silent. A and B see the same in these two runs:

1. C is dead. B crashes, and starts on its own disk.
2. A is cut off. B and C elect a leader, and record a deposit that gets its receipt. Then C dies, the cut heals, and B starts on a copy of its disk from just before the cut.

The second run has one old disk of three, so the receipt must hold. If A and B go on, they give its number to another file. So they must wait in both runs.
Only a clock could tell the runs apart, if B's restart were quicker than any election, and we trust no clock.

## What could narrow it

While B still runs, A and B could commit that C has lost its seat. The second run would then be impossible, since nothing could be committed without A. But the directory would then stop if either failed just as C came back from a cut, which it bears today.
And a crash before that entry would remain. We have not built it.

## Test

The probe `one_crash_stops_the_directory` is expected to fail, and its control to pass.
