# K50, K51: A gateway's quota refuses more than it must

They were found by our own runs under overload, while [a quota's easing](../easing-a-quota.md) was tried. They are open.

## How it shows

- K50: a gateway that refuses everything takes that for calm. A fourth batch makes a debt, a lone researcher is served in bursts, and tiny searches are refused.
- K51: near its limit the mesh collapses, and then refuses with a quarter of its cores idle. [A stop of 0.25 s](../hiccups.md) spoils 1 to 2 s. One saturated machine throttles all.

## Suspected cause

A gateway limits a rate, and hears of a queue half a second late, so its cut deepens while the queue drains (`search/overload/controller.rs`).

## Leads

They share the cause and the trial cure of [F1240](F1240-busy-labs-get-no-surge.md).

## Tests

There is none, since we have not staged them apart from F1240, whose tests fail on the same quota.
