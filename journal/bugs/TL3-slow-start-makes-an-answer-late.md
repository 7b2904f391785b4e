# TL3: A default answer reaches a far researcher late, and the gateway could tell

It is open. The tester of the fixes at the system's limits found it.

## How it shows

- **Promise.** "Every answer arrives by the deadline, possibly marked partial, or is refused outright." JN38 is closed because the margin follows the round trip. `promises.md` excuses "a slow link", and this one has no limit on its rate and no loss.
- **It takes** no fault. A researcher 120 ms away sends a default batch of 200 spectra on a new connection, without gzip.
- **What happens.** All four answers, of 271 KB, came with 200 after 1.03 to 1.04 s. That is by the kernel's stamp, and without the handshake. At 60 ms they took 0.53 s.
  At 200 ms, a kept connection whose earlier answer was short took 1.13 s.
- **0.5.0** has it too, with the same times.

## Cause

`time_in_slow_start` moves only the cut-off, and `last_start` and `check_answer` leave it out (`crates/node/src/gateway/deadline.rs`). When the labs are quick, the cut-off changes nothing.
Also, `Outlet::window` never shrinks, although CUBIC starts slowly again after an idle time. With CUBIC, 80 ms and a stalled lab, one of two batches on a kept connection took 1.05 s, while both on new connections were in time.

## Proposed fix

Count the slow start of the answer's real length in `check_answer`, and refuse with `fits`, as section 11 allows. Take the window from `TCP_INFO`, and as the first flight after an idle time.
If such answers are to be sent all the same, `promises.md` must name a far link beside a slow one.

## Tests

[`slow_start_makes_a_default_answer_late`](../../checks/probes/deadlines/slow_start_makes_a_default_answer_late.py) is expected to fail.
