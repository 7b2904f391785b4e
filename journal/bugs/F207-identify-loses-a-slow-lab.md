# F207: `identify` lost a slow lab as soon as it had company

Found by a developer or a reviewer of the fixes; we did not note which.

The fix of [C6](C6-long-deadline.md) caused this bug.

## How it showed

One lab had a link of 1 Mbit/s, and another researcher sent two small batches a second. `identify` lacked the lab for 2,000 of 3,000 spectra, and the other researcher in 9 of 32 batches.
Before that fix, neither lost anything. `checks/probes/clients/identify_loses_a_slow_lab_in_company.py` shows it.

## Cause

The four batches that `identify` keeps in flight stood on the link for about a second, where nothing can overtake them. In company that wait was measured against the other researcher's
time, so it began a cut. The cut hit both researchers, and rose until even one batch's own time on the link was rare, although that queue could not grow.

## Fix

Work with a long deadline no longer queues on the link.

- The leaf lets out a *window* of it: what the lab reads in 80 ms and two round trips, and at least one request (`leaf/window.rs`). A pong shows what the lab has read.
  So the window covers the link and the lab's socket, and leaves its threads to [their own rule](F100-bursts-within-the-allowance.md).
- The rest waits at the leaf, where researchers take turns (`leaf/holding/`). Requests with the usual deadline pass it, and are treated exactly as before.
- That wait moves no cut at the leaf. A researcher's queue that stands for half of their time is served by priority, and what has waited for three quarters is shed. No time counts as more than 9.6 s.
- Gateways still hear of that wait, so a full mesh refuses a flood. Beyond a researcher's first eight requests, it is measured against the others' time, as all of it was.

The first attempt at C6 held such work too. Its window counted until the reply, and so it also rationed the lab's threads. It lacked the last rule, which is why a full mesh refused nothing or far too much.

## What was tried on the way

- A cut of its own for the held work overshot, since so long a queue answers slowly. A flood then had 27% of its batches complete on a link that could carry half of them.
- The window first took the link's round trip from the leaf's usual estimate. But a window keeps pongs equally late, which passed for a longer route, and the window grew with that.
  With four thin links the others lost half of their batches. The window now measures the round trip by itself, with a ping on a drained link.
- A window that had grown on a quick link was kept through a pause, in which the link became thin. Four batches then left in one frame, and the lab was `stalled` for two. A window now starts again after 2 s of rest.

## Tests

`a_run_with_a_few_batches_in_flight_shares_a_thin_link_and_nobody_loses_the_lab`, in `search/tests/overload/thin_links.rs`. Without the fix 24% of the run's batches are complete, and 79% of the others'. With it, all are.
That file also has floods on several thin links, and `leaf/holding/tests.rs` has each rule. The simulated load can now keep a fixed number of batches in flight, which no older test uses.

## Cost

- A burst with a long deadline takes a few more round trips between leaf and lab while the window grows. A lab that is behind gets a ping with each frame.
- A backlog can leave a link idle for a round trip after each window, which is at most half of the time.
- A batch that is shed in the end has waited for up to 7.2 s, where a cut shed it at once.
- When every link of a mesh is thin, a flood of twice what they carry had 21 to 24% of its batches complete in simulation, against 32% before. The rest is refused.
- A batch is never split, so others still wait for one whole batch on the link. That takes 0.3 s at 1 Mbit/s. A link that slows down in the midst of a run still gets one window of its old size.

## Review

On real processes, `identify` kept the lab beside ten small batches a second, and so did the other researcher. A lab that was killed with work held for it was `unreachable` at once, and whole as soon as it was back.
By reading, forged pongs cannot cause a panic, no held request is left without a reply, and look-ups are never held. The probes of C6, F100, F160 and F207 pass.

Three faults were found. [F330](F330-window-stays-shut.md), [F331](F331-withheld-pongs-fill-a-window.md) and [F333](F333-thin-lab-stays-shed-after-a-stop.md) are fixed.
