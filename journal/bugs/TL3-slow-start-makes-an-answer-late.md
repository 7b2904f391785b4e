# TL3: A default answer reaches a far researcher late, and the gateway could tell

The tester of the fixes at the system's limits found it.

## How it shows

- **Promise.** "Every answer arrives by the deadline, possibly marked partial, or is refused outright." JN38 is closed because the margin follows the round trip. `promises.md` excuses "a slow link", and this one has no limit on its rate and no loss.
- **It takes** no fault. A researcher 120 ms away sends a default batch of 200 spectra on a new connection, without gzip.
- **What happens.** All four answers, of 271 KB, came with 200 after 1.03 to 1.04 s. That is by the kernel's stamp, and without the handshake. At 60 ms they took 0.53 s.
  At 200 ms, a kept connection whose earlier answer was short took 1.13 s.
- **0.5.0** has it too, with the same times.

## Cause

`time_in_slow_start` moves only the cut-off, and `last_start` and `check_answer` leave it out (`crates/node/src/gateway/deadline.rs`). When the labs are quick, the cut-off changes nothing.
Also, `Outlet::window` never shrinks, although CUBIC starts slowly again after an idle time. With CUBIC, 80 ms and a stalled lab, one of two batches on a kept connection took 1.05 s, while both on new connections were in time.

## Fix

`check_answer` counts the slow start of the answer's real length, and the answer expires that much sooner. Its refusal has `fits`, for two fifths of the batch, which saves a round trip each way.
The window is still an estimate, which leaves [GA4](GA4-slow-start-is-not-always-counted.md).

## Tests

The probe [`slow_start_makes_a_default_answer_late`](../../checks/probes/deadlines/slow_start_makes_a_default_answer_late.py), and `an_answer_that_slow_start_would_make_late_is_refused_with_a_size_that_is_in_time` in `crates/node/src/gateway/deadline.rs`.

## Cost

The probe's batch is refused and has spent its budget, where it came 30 ms late. A gateway whose first window is larger than ten packets may refuse an answer that would have been in time.
