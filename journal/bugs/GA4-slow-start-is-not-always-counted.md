# GA4: Slow start is not always counted against a deadline

It is open. It is what the fix of [TL3](TL3-slow-start-makes-an-answer-late.md) left, and the tester of TL3 saw the first case.

## How it shows

With CUBIC, 80 ms and a stalled lab, one of two batches on a kept connection took 1.05 s. The other two cases were only read.

## Cause

`Outlet::window` never shrinks, although CUBIC starts slowly again after an idle time. Each search of a bundle counts the whole window as its own.
An answer that cannot be split is not refused for slow start, since a refusal would leave its connection as narrow for the next try.

## Proposed fix

Take the window from `TCP_INFO`, and as the first flight after an idle time. Divide it among a bundle's searches.

## Tests

There is none: it needs a far line with CUBIC, and no probe is written yet.
