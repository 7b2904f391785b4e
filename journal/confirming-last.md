# A lab confirms last

## The problem

A node on an old disk learns from the directory's marks and contexts what it lacks. After a restore, "confirmed" meant only that the lab's *records* were back. The rest followed moments later,
and a node that read in between never read again ([S43](bugs/S43-node-reads-the-policys-marks-too-early.md), [S44](bugs/S44-node-reads-the-contexts-too-early.md)).

## The options

Only the last was built.

| Option | Verdict |
|---|---|
| Read again now and then | It shortens the wrong answers and does not end them. The sound node may also stop between confirming and giving back. |
| A second flag in the directory, for "all is back" | It needs level 16, so contexts would stay unsafe at level 15. |
| Send contexts and marks inside the restoration | It changes the wire, and they do not fit one request. |
| Give back first, confirm last, and read after that | It changes no message and no format. |

## The rule

A node that has heard its quorum puts the records back without confirming, if any of them has a context or is a replacement. It reads the names, writes the contexts and marks that the directory lacks,
and then confirms. Any other node that starts counts as reconciled only with marks that it read after it had seen the lab confirmed in that era. It reads the contexts later still.
`lab/machine/giving_back.rs` has both halves.

The confirmation carries the records again. Until the lab is confirmed, another node may have unpublished ones dropped.

## The cost

With two nodes and 500 deposits with contexts, the first receipt came 2.3 s after the directory and the lab had been started again, in four runs before the change and four after (a debug build, on one machine).
The read of all names and the write of all marks now come before the confirmation, so a much larger lab, or one on a thin line, is confirmed later by that much. That was not measured.
A node that starts reads the marks twice. After a restore, lost records may be sent twice. If the directory goes away between the two, a node that has just started waits for it.

## What it leaves

- A node of 0.3.0 still confirms first, if it is the one that confirms.
- A lab is confirmed without what the directory refuses for good: marks in a mesh that has never left level 15, and contexts beyond its limit on changed records. Otherwise it could never be confirmed.

## What went wrong on the way

At first every node read the marks in each new era, so that it could send only the missing ones. That failed the probe of S42, with 2,100 digests on 0.12 Mbit/s, so a node that has kept running sends them all, as before.
Probably a page of 64 KiB does not arrive in time there. If so, a node cannot start on such a line either, which was not tried.

At first the records were also published and retired when they were put back. Gateways then saw counts for which no node could vouch yet, as seed 989 showed. Both now come with the confirmation, as before.

Putting the records back first in every case failed `a_lab_that_has_recorded_again_is_searched_though_the_directory_is_gone_at_once`. Records that nothing waits for now go with the confirmation.

The new calls changed the simulation's schedules, and seed 1594 then failed. The cause was older, and lay in the gateway ([S49](bugs/S49-second-restore-ends-a-doubt.md)).

With an earlier form of the change, seed 2780 of the races of readings needed an operator. Its trace has the steps of F783, which is open, with two readings of one file. The simulation does not excuse that case, so another change of its schedules may meet it again.

Seed 373 of the replacements showed a gap in the checker. A restore of everything lost every record of a replacement's receipt, and the file then lost to its rival. The checker had dropped the receipt, but still held the file to be the winner.
