# GA2: The first refusals of a sudden flood over TLS are late

It is open. It is what the fix of [JN41](JN41-handshakes-do-not-give-way.md) left, and the developer of that fix found it.

## How it shows

A gateway is starved by 65%, and five times its limit begins at once, from clients that have no connection yet. Of the 315 batches of the first half second, 170 were refused after over 250 ms, the last after 1.8 s.
Of the 4,800 later ones, one was. No answer was late.

If the gateway stands still for 65 ms at a time (the probe's `long-spells`), more connections are needed, and the backlog had not cleared after 8 s: 99% of the refusals took up to 3.8 s. At twice the limit they took 136 ms.

## Cause

Nothing can be refused before its handshake. The gateway can make 250 new connections a second, and 650 were asked for until enough were open. Those handshakes then waited behind the open connections, and shared what was left with parsing.

## Proposed fix

Parse nothing while handshakes wait, which would halve the wait. But then anybody without a token could stop all searches by dialling, so that needs a bound. Clients that resume their TLS sessions would cost less, too.

## Tests

[`sudden_flood_over_tls_is_refused_late`](../../checks/probes/deadlines/sudden_flood_over_tls_is_refused_late.py) is expected to fail.
