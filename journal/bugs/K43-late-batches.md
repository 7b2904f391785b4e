# K43, K47: Batches were late on busy machines

They were found by the audit and by runs under overload.

## How it shows

- K43: before 0.2.0, on [overloaded machines](../overload.md), up to thousands of searches got no reply in 5 s. The client was late too. A tester's overload of 0.3.0 on two cores did not show it, though 146 refusals came over 0.5 s late.
- K47: [the audit](../last-check-0.3.md) had 45 late batches of 140 with seed 11, and 2 good ones of 6 with seed 19. Its own threads woke up to 250 ms late.

## Cause

Those runs cannot be traced any more, since nothing in them tells the mesh's delay from the client's. We staged the same conditions with the kernel's stamps, and the clients on cores of their own.
0.5.0 then wrote no answer late. But at five times its limit, over TLS, it left 13 batches without a reply for 5 s, and refused 4,816 after their deadline. That is [JN41](JN41-handshakes-do-not-give-way.md).
K47's late batches may have been the audit's own: on cores with a load of 90, the short promise check has no late answer by the kernel's stamps ([JN52](JN52-late-answers-fail-no-check.md)).

## Fix

That of JN41, and the margins of [JN38](JN38-answers-are-late-at-full-size.md) and [JN39](JN39-refusals-are-late-at-full-size.md).

## Tests

The probe `starved_gateway_past_its_limit_over_tls` fails on any late answer, and on any batch without a reply.
