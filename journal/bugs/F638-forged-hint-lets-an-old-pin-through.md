# F638: after everything went back, a forged hint let a pin of the lost history through

Found by the lab's simulation, in one schedule of over 435,000. It is open, and has not been shown on real processes.

## How it showed

In seed 7835581, the directory and all three disks of a lab went back to before its first deposit, and the lab gave the numbers 1 to 4 to other files. A gateway still had its old view, which pinned the lab to four deposits, less the second.
An aggregator then forged a hint that the second was retired in the new era too. The answer left out the new second deposit, and listed it as retired, although nobody had removed it.

## Cause

With the hint, the old pin has the same count and retirements as the node, which therefore answered it. The same schedule passes without the hint. We have not traced which check of the era should have stopped it.

## Fix

None has been tried. It takes more lost disks than the promises allow for, and a hostile aggregator.

## Tests

`an_old_view_gives_exact_answers_after_the_directory_and_a_whole_lab_have_gone_back`, in the lab's simulation, is expected to fail. A change that alters the schedules will need a new seed for it.
