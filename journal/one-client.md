# Keeping one client from stopping the others

## The problem

Every bound in version 0.1 was on the total, and whoever came first could use it up. `audit.floods` plays the cases, on one machine
of 8 cores, with a lab of 5 million. Another researcher sends 20 batches a second from the same address. Each cell is one run.

| Flood | b58e5a5: batches lost | Gateway, MB | 1f3fe52: batches lost | Gateway, MB | Longest wait, ms |
|---|---|---|---|---|---|
| 9,000 idle connections | 230 of 307, and a deposit | 146 | 0 of 307 | 199 | 86 |
| ... with 15 KB of a head each | 229 of 306, and a deposit | 392 | 0 of 306 | 336 | 239 |
| ... at the registrar and the directory | none, but all 3 joins | 26 | 0 of 327, and no join | 250 | 47 |
| 340 unfinished bodies | 86 of 303 | 724 | 0 of 303 | 340 | 19 |
| 1,000 unread answers of 3 MB | 7 of 305 | 3,344 | 0 of 304 | 547 | 69 |
| Six parties at once | 92 of 315 | 1,600 | 0 of 314 | 667 | 58 |
| 1,100 abandoned batches at 500 Da | none, but the lab worked on with 1.95 cores | 1,541 | 0 of 406, and 0.01 cores | 611 | 80 |
| The same, just below "costly" | 12 of 406 | 361 | 0 of 406 | 206 | 254 |

The scenes follow each other on one mesh, so a peak can include what the allocator kept from the scene before. With a second researcher at work, version 0.1
refused many of the costly batches as greedy, so this scene did not make its lab `overloaded`. `search/tests/search/cancel.rs` shows that cause by itself.

## Connections

| Option | |
|---|---|
| A limit for each address | A university is one address |
| Shorter time-outs | A flood only has to dial faster, and far clients suffer |
| **Close the oldest anonymous connection** (b3908b3) | An honest client is anonymous for a round trip or two. To beat it, a flood must replace 8,192 connections in that time |

A limit on connections is no limit on memory while each may buffer 400 KB of a head, so that buffer is now 16 KB.

## Memory and costly searches

| Option | |
|---|---|
| A fixed part for each researcher, and nothing more | Three tokens take all |
| Each may hold as much as is still free | Eight tokens in a row leave 1/256, and they need never let go |
| **A fixed part, and when all is taken the heaviest loses a claim** (9124a9a) | Holds for any number of tokens. One small type serves bodies, answers and costly searches |

We chose by reasoning, and built only the last. A search's cost is judged by its options alone, since a gateway does not know the labs' sizes or speeds.
So a mesh of small labs refuses costly searches that it could have carried.

Only costly batches are cancelled (71e4834). An ordinary one is answered before the message would reach its lab, and if hanging up freed its
place, a client could start any number of them. For the same reason a cancelled batch keeps its room for a second. A cancellation can overtake
its ask on a trunk, so a relay remembers the last 1,024.

## What failed

**We forgot the kernel.** With the gateway's own memory bounded, 1,000 unread answers of about 1 MB were all served, and the gateway stayed at 182 MB.
They fitted the sockets' buffers, and so had left our accounts. Two such floods at once, beside others, put the machine's TCP memory under pressure for 4 s,
and 11 of 315 honest batches were lost. A small buffer for everybody would have made the gateway wake several times for each ordinary answer, and widened
[the gap at its write](overload.md#the-gap-before-the-write). So an answer now stays charged until the kernel has sent it, and all other responses get a small buffer (5e64904).
The same flood then got 79 answers, and all sockets together held 101 MB.

**That fix made gateways late.** It raised the socket's limit just before the write, which put a system call after the last look at the clock. `audit.late_answers` counted
53 late answers of 128,372, a gap of 34 us. The limit is now high between responses, and is lowered for those that are not charged. In three runs of 20 s, in turn with
b58e5a5, it had 0, 0 and 1 late answers of about 88,000 each, against 1, 2 and 2 of about 92,000. All fourteen floods passed again.

**Pipelining.** 9,000 connections that each asked for a page 200 times, with no token, cost 43 of 311 honest batches, and one waited 4.2 s. No limit was reached.
A connection that pipelines is now closed (1f67d12): none was lost, and the longest wait was 14 ms.

**A researcher's own large bodies shut out their small ones,** which an older test caught. Large bodies now leave 24 MiB of the share.

**The scenes were too gentle at first.** Version 0.1 survived 340 bodies of one size, since they left room for a small batch. They now end in smaller and smaller ones.
Two other changes were to the scenes and not to the mesh. `abandoned_small` asked that some batches still run when their clients go, but the admitted ones end sooner; it now asks for refusals.
And `idle_at_nodes` let three new labs join and never started them, which since 17b5df7 makes every answer partial. Three nodes of a member now join instead.

## What it costs

At 200 batches a second of mean 100, with 16 small labs, the gateways used 0.72, 0.70 and 0.72 cores at b58e5a5. In turn with those runs they used 0.77, 0.76 and 0.78 at cf08eb6. That is about 3 us more for each spectrum, and
includes everything else that was added in between. We suspect the smaller read buffer, and did not check. The median wait was 467 to 468 ms for both.

## What is left

- Costly threads have a lower priority than every other process, too. On a busy machine, costly searches are slow.
- The floods ran over plain HTTP on loopback. With TLS each connection takes more memory, and a flood of handshakes takes CPU. Neither was measured.
- A curator with a valid token can still keep their own lab's uploads busy.
