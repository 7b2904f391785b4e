# D5: an answer on a new connection got 200 and half a body

Found by the testers of 8bd944f.

## How it showed

From 40 ms away, while a lab stalled, every full batch on a new connection got `200 OK` and a body that was cut short (`checks/probes/deadlines/answer_is_cut_on_a_new_connection.py`).

## Cause

The gateway assumed that a socket takes 512 KB at once. A new socket takes a few dozen, and grows only as the client acknowledges. TLS also handed the answer over
in pieces of 64 KB, with a look at the clock before each.

## Fix

- Connections begin with the largest send buffer that the system allows (`http/outlet.rs`), and the limit of 1 MB on unsent bytes is gone for answers whose memory is accounted for.
- An answer is gathered below TLS, and goes to the kernel in one write (`http/expiry.rs`).
- The gateway knows each connection's room and round trip. For an answer that does not fit, it stops waiting for labs sooner, and refuses before the status goes out
  unless the round trips that the rest needs are left.

An answer that does not fit can still be cut by a client or a link that is slower than that. Once the status has gone, a sender can only cut or be late.
Raising `net.core.wmem_max` makes room for 48 MB: see [the limits](../../docs/reference/limits.md#long-answers).

## Tests

`a_full_batchs_answer_goes_out_in_one_write_on_a_new_connection` in `net/src/http/tests.rs`, and `an_answer_that_its_socket_cannot_hold_is_given_the_round_trips_that_it_needs`
in `gateway/deadline.rs`. The two older tests of expiry now use real sockets, since the code moved below TLS, and that of the refusal also runs over TLS 1.2 and 1.3.
The audit's T3 no longer excuses a cut answer in a surge.

## Cost

One more copy of each answer. Before Linux 5.14 a socket's buffer no longer grows beyond twice `wmem_max`, which slows long answers to far clients until that is raised.

## Review

The fix is sound for an answer that fits. For one that does not, an ordinary reader still meets the bug, so D5 stayed open. A gateway had `net.core.wmem_max` at 212,992, as older kernels do.
A researcher who read 10 Mbit/s asked for 2.6 MB within a second, and three times of three got `200 OK` and half of it (`checks/probes/deadlines/long_answer_is_cut_on_a_slow_link.py`). The first probe passes.

## Why a gateway cannot close it

The contract asks three things: a batch with `k` up to 100 is accepted, the whole answer is written before the deadline, and a refusal is a 429 or 503. For some answers no gateway without privileges can give all three.

1. **A socket holds at most B bytes that the client has not acknowledged.** Linux queues a further segment only while the queue is smaller than the socket's buffer. A process can set that to twice
   `net.core.wmem_max`, and the kernel lets it grow to the last value of `net.ipv4.tcp_wmem`. So B is the larger of the two, plus one segment: about 4 MiB by default on older kernels, and 8 MiB on recent ones.
   Going beyond takes `CAP_NET_ADMIN`, or root to change those settings.
2. **Some answers that must be given are longer than B.** A real lab with USIs of 424 bytes answered 200 spectra at `k` = 100 with 11.3 MB. USIs may have 1,024 bytes.
3. **The status comes first, and is final.** TCP delivers in order, and HTTP has no body before the status. Until the status is written, the client has acknowledged none of the answer.
4. **Take two runs that are the same until the status is written.** In the first the link stays fast. In the second it then carries nothing until the deadline. The gateway has seen the same in both, so it writes the same status.
   If that is 200, then in the second run at most B bytes are written in time, and the answer is cut or late. To be safe it must refuse in both.

That holds for every past, however good the link has been. So a safe gateway refuses such a batch always, on any link and with any deadline, and that is not accepting it.

An answer between twice `wmem_max` and B, like the probe's, fits only once the buffer has grown. The kernel grows it with the congestion window, which grows only as data is acknowledged.
So step 4 holds for it on every new connection, unless the gateway first sends hundreds of interim responses to inflate the window. We did not build that. It misleads congestion control, and some clients give up after a few of them.

| What was tried or weighed | Result |
|---|---|
| `write`, `sendfile`, `MSG_ZEROCOPY`, `TCP_CORK`, the highest `TCP_NOTSENT_LOWAT` | With a buffer of 425,984 bytes and a client that read nothing, each took between 351,000 and 460,000 bytes |
| `SO_RESERVE_MEM` | The kernel refused it. It reserves memory, and does not raise the limit |
| `io_uring`, another thread, a proxy | They wait for the same buffer, so the rest is written after the deadline |
| Compression | Only for clients that ask for it, and it only moves the length at which step 2 holds |
| Chunks with a trailer, or a redirect to fetch the answer from | The first still sends 200 for a refusal. The second has the same problem in its second request |
| Covering fewer labs so that the answer fits | It is a refusal of those labs, and one lab's answer can be too long by itself |
| Writing on past the deadline | It turns a cut answer, which every HTTP client notices, into a late one, which few do |

An operator can close it by raising `wmem_max`, and [the guide to deploying](../../deploy/README.md#1-install) now says so. The answer is then written in time. A link that is too slow for it still delivers it late,
which only the client can see, and our clients drop it.

## The second fix: refuse, and split

A batch whose answer may not be written in time can now be refused. The gateway counts the time that the bytes beyond the socket's room need on the link, and answers 503 with `fits` unless that time is left.
`fits` is the batch whose answer the socket takes at once, so its parts are safe on any link. Runs, look-ups and `follow` go on with that size, in all three clients.

A new connection does not show its rate, so the gateway must assume one.

| Batch | Assumed link | Why |
|---|---|---|
| Up to 2,000 hits, as a default batch | 10 Mbit/s | It must not be refused on an ordinary link. The gateway stops waiting for labs that much sooner, and goes by the length of the USIs in its latest long answer |
| A larger one | 2 Mbit/s | The probe's control, 2.6 MB in 20 s, needs about 1 Mbit/s to be accepted |

Refusing every answer beyond the room would close the bug. But then no deadline would get a program of 0.3.0, or `curl`, a full batch with `k` = 100 from an older kernel, nor a default batch with USIs.
A 413 would have made clients of 0.3.0 split too, but a refusal must be 429 or 503.

**So D5 stayed as a limit for a link that is slower than assumed, or that stops** (`long_answer_is_cut_on_a_crawling_link.py`).

The tests are `long_answer_is_cut_on_a_slow_link.py`, the last two in `gateway/deadline.rs`, and `a_batch_whose_answer_is_too_long_goes_on_in_parts_of_the_size_that_fits` in `client/tests/failover.rs`.
The older test of round trips had 4,000 hits in 600 KB, which is now refused. It has the same bytes in 2,000 hits.
That was a mistake, which hid [X20](X20-slow-lab-gets-a-large-batch-refused.md). Since its fix, the test is as it was, and every batch counts on 10 Mbit/s.

The cost falls only on answers beyond the room. A fast link's long answer is refused too, and the refused batch has spent its budget. A gateway's first default batch with long USIs can be refused if a lab stalls.

## The third fix: whole, or refused

A batch whose answer is longer than its socket's room is now refused with `fits`, whatever its deadline, and an answer that has been begun is never cut. The contract now allows that refusal.

Two kinds of answer may still exceed the room. One is that of up to 1 MiB, since a default batch over 2,000 labs has 340 KB, and an older kernel's socket holds 320. The other is that for a single spectrum or sequence, which no client can split.
Both are finished. To the researcher, a slow link then looks as it does for any answer. What is left is a gateway that is paused between two writes: [GA1](GA1-rest-of-an-answer-waits-for-a-paused-gateway.md).

The tests are the two probes of slow links, which now follow `fits` and need a whole answer, and `a_response_that_has_been_begun_is_finished` in `net/src/http/tests.rs`.
The cost is that `curl` no longer gets a full batch with `k` = 100 from an older kernel by raising its deadline. It must accept gzip or send fewer spectra, unless the operator raises `net.core.wmem_max`.
