# F582: after a paused leaf woke, batches with a long deadline were still refused

Found by a tester of the fix of [F490](F490-woken-leaf-gets-batches-refused.md). It is a regression since 8bd944f, and older than that fix.

## How it showed

In the scene of F490, with a deadline of 2.5 s and links of 10 Mbit/s, about one waking in ten was followed by a prompt 503 for 13 to 26 batches.

## Cause

The leaf reported its own pause as its labs' backlog, and the gateway began a cut. The pause counted for the requests in a window, as in [F583](F583-woken-leaf-calls-idle-labs-overloaded.md), and for those that were held back.

## Fix

That of F583. The wait that the leaf reports for held requests leaves the pause out too (`Holding::discount_own_pause`).

## Tests

Those of F583, and `checks/probes/overload/woken_leaf_refuses_long_deadlines.py`.

## Cost

That of F583. A pause still uses up a held request's time, so one that has lost three quarters of it is shed.
