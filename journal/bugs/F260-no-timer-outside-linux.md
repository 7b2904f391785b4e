# F260: without a timer for its thread, a stopped gateway can answer late

Found by a developer, while fixing another bug.

It is what the fix of [D13](D13-stopped-gateway-answers-late.md) left.

## How it showed

By reading. The wheel, the binary and the container are all for Linux, but the source has code for other Unix systems too, and there a gateway only looks at the clock before it writes.
It did the same on Linux while `timer_create` failed, as under a `ulimit -i` that is used up.

`checks/probes/deadlines/gateway_without_a_timer_answers_late.py` denies a gateway its timer, and holds it up after that look. It then answered 200 after its deadline.

## Cause

The kernel itself must interrupt the one thread that is about to write. POSIX has timers that signal a process, but none that signals a chosen thread.

## Fix

On Linux, nothing that has a deadline is written without a timer. A gateway that is denied one refuses with 503 and names `ulimit -i`, and answers again once it has one. That is the cost.
The probe first waited for an answer without a timer. It now takes that refusal too, and requires an answer once timers are allowed.

A gateway that was built for another system still only looked at the clock. These were thought through:

| Idea | Why not |
|---|---|
| A watchdog thread that signals the writer, or shuts its socket | It is stopped together with the writer, and may wake after it |
| `setitimer`, with a handler that empties every buffer | Another thread may be chosen for the handler, and the writer need not wait for it |
| The same, with the signal blocked in all threads but one writer at a time | It is sound by POSIX. But one preempted writer would hold up every answer, and it rests on how each kernel signals a stopped process, which we have no such system to test |
| Refusing every answer that has no timer | No gateway, and so no `demo`, would work on those systems |

We took the last: a gateway on another system now refuses every search, and says why. The README asks for Linux, and no release is built for anything else. We have no such system, so that branch was not compiled or run.
To lift it, the third is the one to try, with such a machine at hand. FreeBSD has Linux's kind of timer, and would need only its own id for the thread.
