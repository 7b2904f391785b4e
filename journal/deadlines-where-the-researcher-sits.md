# Deadlines where the researcher sits

**The problem.** Promise 4 held only as the gateway saw it. A request was dated late ([LI3](bugs/LI3-first-tls-record-delays-the-deadline.md), [LI4](bugs/LI4-starved-gateway-misdates-requests.md)),
the margin was the same for every researcher and every machine ([JN38](bugs/JN38-answers-are-late-at-full-size.md)), a long answer could be cut ([D5](bugs/D5-answer-cut-on-new-connection.md)),
and over TLS an overload ended in a collapse ([JN41](bugs/JN41-handshakes-do-not-give-way.md)). All figures are single runs on an Intel with AVX-512.

## Dating a request

| Option | Verdict |
|---|---|
| The first burst after the last response | Wrong. The rest of a refused body comes after its response, and would make the next request seconds old |
| **The first burst after the last body's end** | Built |
| Always the last tick at which the socket was empty | Sound, but every request on a calm gateway would lose up to a tick |
| The tick of 20 ms, with a lower threshold | A pause can hide between two ticks, so the error stays at 25 ms, and an answer keeps only 10 in hand |
| **A tick of 5 ms, and the moment of the task's waking** | Built. An idle gateway uses 15.5 ms of processor time a second, where it used 9.0 |

After `SIGCONT` the runtime's poll returns with no events, and timers run first. So a lapse ends only after one more poll.

## The margin

It has two parts: one for making the answer, and one for the write and both ways. Each keeps its old length until a lag or a round trip needs more, so a gateway with pauses of up to 17 ms
cuts off at 930 ms as before, for a researcher up to 7 ms away. The lag is the third longest pause of the last 3 s. The longest would halve the labs' time for seconds after one stop.

The round trip is that of the connection's handshake. The kernel's smoothed one may count delayed acknowledgements, so we did not use it. At first slow start moved only the cut-off, and refused nothing.
That was wrong both ways: it left labs no time ([TL1](bugs/TL1-far-researcher-gets-no-labs.md)), and let answers come late ([TL3](bugs/TL3-slow-start-makes-an-answer-late.md)).

With pauses of 80 ms in every 100 and deadlines of about 400 ms, 0.5.0 answered 38 of 120 batches, 8 of them late. Now 58 of 60 are answered, and none is late.

## Long answers

| Option | Verdict |
|---|---|
| Refuse every answer beyond the socket's room | It would refuse default batches over 2,000 labs on most kernels, unless the client accepts gzip |
| Trust a link that has shown its rate | D5's proof holds for every past |
| Never cut, and refuse nothing more | It hides the bug: megabytes would be written after the deadline |
| **Refuse beyond the room and 1 MiB, and never cut** | Built. It leaves [GA1](bugs/GA1-rest-of-an-answer-waits-for-a-paused-gateway.md) |

## A flood over TLS

The probe `starved_gateway_past_its_limit_over_tls` stops a gateway with one core for 65% of the time, and sends it batches of 400 KB. It can answer about 130 a second.
A search costs it 3.7 ms, a refusal on an open connection 0.36, and a refusal on a new one 1.5.

| At about 650 batches a second | Answered a second | Refusals after the deadline | 99% of the refusals within |
|---|---|---|---|
| 0.5.0 | 0 | 4,816 of 5,282 | 5.3 s |
| Handshakes take turns and yield once, and a body is handed on 64 KB at a time | 7 | 781 of 4,673 | 5.5 s |
| ... and handshakes and parsing yield until the thread is quiet | 73 | 95 of 4,504 | 1.4 s |
| The same, from the third second on | 73 | 0 | Under 0.25 s |

We guessed that rustls's reads of 4 KB were the cost of a refusal, and read 64 KB ahead of it. A refusal took 364 µs before and 365 after, so that was taken out again.

One yield was not enough. A body needs seven passes through the ready tasks, and each pass also held one handshake and one parse, which together take as long as 70 pieces of a body.
So open connections got a fifth of the thread until there were hundreds of them.
At first parsing always waited for a quiet thread. W294's probe in plain HTTP then failed, with 86 good batches a second at four times a peak of 124, so we made that depend on waiting handshakes.
That was a wrong guess at the cause: 0.5.0 failed the probe on those cores too, with 74, while their neighbours were busy. We kept the condition, since it leaves plain HTTP as it was measured.
The slow refusals that are left all belong to the first half second: [GA2](bugs/GA2-sudden-flood-over-tls-is-refused-late.md).

The final build's limit, at which 99% are answered, was 101 in the probe's steps. From the third second on, it answered 112 a second of 203, and 43 of 507. None was late, and 99% of the refusals came within 99 and 179 ms.
At 132 a second it refused 1 to 8% in four runs, where 0.5.0 refused none in its one run. So near its limit a starved gateway may now refuse a little sooner. We did not trace that.

## A calm gateway

`bench mesh --labs 16 --spectra-per-lab 20000 --wan global --batches-per-s 100 --mean-batch 100 --seconds 12` ran twice with each build, in turn, on four cores of its own.

| | Good | Refused | Median wait | 99% within | Cores of the eight gateways |
|---|---|---|---|---|---|
| 0.5.0, a release build | 100%, 100% | None | 373, 375 ms | 468, 442 ms | 0.56, 0.56 |
| Now, a `quick` build | 100%, 100% | None | 374, 374 ms | 454, 465 ms | 0.64, 0.60 |

The tick accounts for 0.05 of those cores.
