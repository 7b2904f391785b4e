# A lab's work for each change

## The problem

A deposit or a withdrawal cost a lab CPU in proportion to its history, and that made the promise check's limit collapse ([W500](bugs/W500-a-labs-work-grows-with-its-history.md)).
The release was near, so no message and no released format was to change.

## What we changed

| Work | Before | Now |
|---|---|---|
| Marks between peers | All went both ways whenever two nodes differed in one | A ledger keeps them in the order of their coming, and a link leaves out those that it has carried. A peer of 0.4.0 still gets all |
| Marks for the directory | All were looked up at each change | Only those beyond a count |
| Erasing a context | Each withdrawal wrote the whole ledger anew | A withdrawal after a quiet spell still does. Those of the next 8 s are appended, and share one rewrite. It comes sooner if the deposit's spectra are due, at a start, and when the lab leaves |
| The tip | Every withdrawal was hashed and looked up | It follows the ledger's new marks |
| A read of the directory | Every withdrawn digest was looked up three times, and all retirements were sorted | Flags by number, and only the new end of the list |
| Contexts withdrawn in the last 9 s | Each one's link was hashed at every event | Once |

Debug assertions hold the tip's withdrawals, the flags and the directory's count against the full computation, so every simulated schedule does. No schedule runs the link's omission, which lies below the machine.
The machine ignores a mark that it has, so the omission cannot change what it does. Unit tests and the tests with real nodes cover it.

## What it gained

These are milliseconds of both nodes' CPU for a change, at a lab of two nodes. Each run made 50 deposits of one spectrum with a context, five a second, and withdrew every second one.
It began from a copy of one folder, which 5097b25a had filled with 5,012 such deposits. The builds ran by turns on ten shared cores of an AMD EPYC, whose load was 60 to 100.

| Build | User | Kernel | Both |
|---|---|---|---|
| 5097b25a | 72, 69, 73 | 16, 18, 25 | 87, 87, 98 |
| With the first three rows above | 37, 38, 40 | 21, 17, 19 | 58, 55, 59 |
| With all, and with the fixes of W495 to W498 | 15, 18, 16 | 28, 23, 21 | 43, 40, 37 |
| A new lab, 5097b25a, one run | 8 | 10 | 17 |
| A new lab, the last build, one run | 6 | 10 | 16 |

**The changes were not timed one by one,** since each build took minutes on the busy machine. In a profile of the second build, the tip had 20 to 29% of the user time, reads of the directory 20%, and the contexts' links 7%. In one with those mended, each had about 2% or less.
The kernel's time is higher in the last build in two turns of three. We have not found out why. The tip is larger since W495's fix, by 40 bytes for each withdrawal.

## What still grows

| Work | Share of the remaining user time | What would end it |
|---|---|---|
| Merging the index | 24% | Nothing is needed. A layer of up to 4,096 rows is rewritten for any newcomer, and this lab had 2,500 |
| Rewriting the ledger, at most every 8 s while contexts are withdrawn | 6% | Contexts in files of their own |
| The list of retirements in each comparison of peers, and in each read of the directory | About 5% | New messages |
| Asking for each withdrawn deposit whether its hashes are kept, at each upload | 3% | A count of those that have been asked for |
| Writing the tip | 1%, and more in the kernel | A tip that is appended to |
| Copies of the lists by number: hashes, dates, contexts and the index's deposits | Not seen in the profile | Lists that share their chunks |

The index of unidentified spectra is still compared with all deposits that have some. These labs had none, so that was neither measured nor changed. Nor were replacements measured.

## What we rejected

| Design | Why |
|---|---|
| A node finds the peer's sum among its own earlier sums, and sends the rest | A question is made for the peer's last summary. One that has restarted with an old disk since would take a part for the whole. A link cannot outlast a restart |
| Overwriting a context's line in place | A torn write would look like a damaged ledger |
| Every rewrite starts the pause of 8 s | We built that first. But a node rewrites its ledger at its first start, so a lone withdrawal could then leave its context for some seconds, which a test rightly forbids |

## The schedules

Seeds 70,000,000 to 70,003,999 ran in each of 14 plans, before the last row's correction and before the fixes from W551 on. Two of the 56,000 failed.

| Plan and seed | What happened |
|---|---|
| `a_run_has_several_readings`, 70003075 | A record got no reply, its file was discarded for another reading, and the record then turned up. It had no receipt. It fails without these changes too |
| `by_notices`, 70000446 | A node replaced its own unpublished record of a lost history. The replacement then named no record, and stayed set aside when its run was withdrawn. Without these changes the schedule takes another course from its eighth second, and passes. Its trace shows no part of them in the failure |
