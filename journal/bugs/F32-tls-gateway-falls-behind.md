# F32: a gateway on TLS fell behind for seconds at 70% of the limit

Found by the promise check.

## How it showed

In [the promise check](../promise-check.md), seed 3702, the gateway on TLS fell behind for a second or two, again and again. Its refusals came 2 s after the request. Its plain twin kept up.
The same load without faults showed it too: in 15 s, 354 replies took over 1.1 s, against the twin's 31.

## Cause

rustls ranks the key exchange P-384 above X25519, and `ring` computes it slowly. So every handshake took milliseconds of a serving thread. Clients that begin with X25519, as OpenSSL and browsers do, also had to say hello twice.

Whenever the mesh slowed a little, clients found no idle connection and opened new ones. Their handshakes doubled the work of a gateway that shared its cores, which slowed it further and brought more connections.

## Fix

Nodes exchange keys by X25519 or P-256 only (`net/src/tls.rs`), and our clients begin with X25519.

A gateway that gets less processor time than its requests need still falls behind, with or without TLS. It must parse a request to learn its deadline.

## Tests

`a_usual_client_gets_the_cheap_key_exchange_that_it_begins_with`, in `net/src/http/tests.rs`.

**The case that showed the bug has not yet been run on the fixed build.** The old build was tried once with clients that offer only X25519, on a machine so crowded that both gateways refused 98% of the batches.
There the one on TLS still had 842 replies after more than 2 s, and its twin 22. So TLS may tip a starved gateway over even now, and `check --tls` on quiet cores must tell.

## Cost

A client that knows only P-384 cannot connect. TLS 1.3 requires P-256 of every client. The mesh's keys and its cipher between nodes had a strength of 128 bits already.

## Review

Real gateways were given certificates with P-256, P-384 and RSA keys, and OpenSSL clients dialled them over TLS 1.2 and 1.3, with their usual groups and with P-256 alone. Every client that could connect to the old build could connect to the new one.
On a crowded machine, with the two builds dialled in turn, a new connection took a median of 4.0 ms of processor time instead of 5.9. The case that showed the bug has still not been run at its load.
