# K50, K51: A gateway's quota refuses more than it must

They were found by our own runs under overload, while [a quota's easing](../easing-a-quota.md) was tried. They are partly fixed.

## How it showed

- K50: a gateway that refuses everything takes that for calm. A fourth batch makes a debt, a lone researcher is served in bursts, and tiny searches are refused.
- K51: near its limit the mesh collapses, and then refuses with a quarter of its cores idle. [A stop of 0.25 s](../hiccups.md) spoils 1 to 2 s. One saturated machine throttles all.

## What is fixed

A gateway limited a rate, and heard of a queue half a second late, so its cut deepened while the queue drained. It now [limits the work in flight](../quota-of-work-in-flight.md), keeps pinging while it has a quota, and leaves room for small batches.
In simulation, a load up to the limit is no longer refused five seconds after a fault.

A light quota that refused nothing was still shrunk by any ripple over 0.24, although only a lasting delay begins one. So refusals came back 8 s after a fault. It now bears the same bursts as no quota does.
Of 30 faults at the very limit, on six seeds, five had refusals after 5 s, and now one has. The same rule for the heavy quota gained nothing, and cost people 1.4% of their batches beside a hundred runs.

## What is left

One saturated machine still throttles all, and a short stop near the limit still spoils batches. We have not measured the idle cores again on a large real mesh.

## Tests

`search/tests/search/quota.rs` and `five_seconds_after_any_fault_a_load_is_refused_no_more_than_without_it` cover what is fixed. We have not staged the rest.

## Proposed fix

A review of 0.5.0 proposed this, and has not tried it. Shed only the late labs when most are idle.
