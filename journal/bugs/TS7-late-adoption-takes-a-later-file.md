# TS7: A late adoption without a body publishes a file that was set aside after it was sent

It is open. Found by the tester of the fixes of replacements and withdrawals.

## How it showed

It takes plain HTTP, one late copy of the request, and an upload that gets 503 in between.

`POST /v1/adoptions` has `SpectraMesh-Seen` and no body, as `api.md` allows. Its late copy gets 200, and numbers a file that its sender never saw.

0.5.0 has it too.

## Cause

The fix of CH3 made the command name its files. `adopt` in `crates/lab/src/curators/settlement.rs` still takes an empty body for all that is set aside on arrival. It does not hold the header's count of deposits against the lab's either.

## A sound fix

Answer 428 to an empty body, and list the files in that answer. If commands of 0.5.0 must still adopt, say in `api.md` that a request without a body is not safe against delay.

## Tests

The probe [`late_adoption_takes_a_file_that_came_later`](../../checks/probes/removals/late_adoption_takes_a_file_that_came_later.py) is expected to fail.
