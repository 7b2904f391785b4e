# The transport, and where the WAN simulator sits

## The problem

Every query goes from a leaf aggregator to every lab. With 2,000 labs on one machine that is up to
50,000 frames a second, of 20 KB to 1 MB, through mutual TLS and a simulated WAN, and all of that CPU
counts against the mesh's spectra per second per core. Each lab is a process of its own and must idle
in 25 MB.

A prototype had already ranked the protocols, in CPU per 2 KB and per 200 KB frame: TCP with rustls
10.9 and 155 us, tonic 16.0 and 194, quinn 26.3 and 386. So the transport is TCP and TLS 1.3 with
AES-128-GCM, carrying length-prefixed frames. What was left was how to drive it.

## What was built (62dfb5d)

- **rustls's unbuffered API**, through one buffer for each thread and direction. A write seals up to
  256 KB, and a read takes several records, where rustls's stream API reads 4 KB at a time.
  It now serves only the handshake and the greetings: see [cold-frames.md](cold-frames.md#the-changes).
- **A frame may be a list of shared parts**, so the queries for 32 labs exist once in memory.
- **No reading task.** Whoever waits for a frame reads the socket.
- **Identity is the certificate's.** Both ends check the roles against the service, so a lab can pose
  neither as another lab nor as a directory replica.

## Measurements

`cargo run --release -p spectramesh-net --example fan_out -- LABS FRAME_BYTES 40` (kept at 76c8faa) sends a frame to each
of many lab processes every 40 ms over `global`, and each answers with 2 KB. All figures are CPU
microseconds for a frame and its reply, on 4 cores of a 32-core virtual machine whose other cores were
compiling, so differences under 10% mean nothing.

| Frame (labs), at d4977f2 | Aggregator | Lab | Wake-ups of the lab |
|---|---|---|---|
| 2 KB (250) | 30 | 60 | 1.02 |
| 20 KB (250) | 31 | 65 | 1.01 |
| 100 KB (125) | 80 | 103 | 1.00 |
| 1 MB (32) | 376 | 453 | 1.01 |

That is about **90 us a frame and 0.75 ns a byte**: 4.5 cores for 50,000 frames a second, and 2.3 for
3 GB a second.

Variants of 10dc26e, each a change of a line or two, three alternating runs each, aggregator + lab:

| Variant | 100 KB, 250 labs | 1 MB, 40 labs |
|---|---|---|
| Writes of 256 KB, reads of 128 KB | 178, 190, 177 | 988, 789, 895 |
| **Reads of 65 KB (kept: as fast, and smaller)** | 175, 195, 159 | 874, 912, 806 |
| Reads of 33 KB | 194, 169, 175 | 972, 832, 935 |
| Writes of 64 KB, reads of 33 KB | 166, 187, 172 | 955, 1012, 976 |
| Writes of 16 KB, reads of 4 KB | 223, 225, 201 | 1310, 1258, 1264 |
| No pool of frame buffers | 182, 186, 179 | 924, 850, 1042 |
| aws-lc-rs in place of ring | 173, 158, 168 | 964, 951, 1105 |
| BBR on loopback too | 174, 175, 188 | 1229, 883, 1183 |

Large reads and writes save 18 to 30%. aws-lc-rs is a little faster on one size and slower on the
other, and adds two CPU-minutes to every fresh build, so ring stays; the price is that the key exchange
is not post-quantum. BBR's pacing wakes a lab about twice for a large frame, so loopback goes without.
The pool gains nothing measurable under glibc at a constant frame size. It stayed at first because it held page
faults under 0.5 a frame in every run, where they reached 11 without it. It is last found at 3e3e42c: the allocator is now
mimalloc, which reuses large buffers itself. The comparison was not repeated under mimalloc.

## Wrong guesses

- **"Copies are the cost."** They are from about 120 KB up. Below that the cost is waking a process whose
  caches and TLB are cold: 60 us, five times the prototype's figure for both ends in a hot loop. The
  profile is flat: apart from the copy, the cipher and the switch itself, every function on the path
  takes about 1%. No tuning of this crate removes it; only fewer frames do, and so the tick length
  matters more than anything here. With 500 labs and 20 KB, two runs each, the lab's 67 and 66 us became
  61 and 68 with fat LTO, 57 and 59 without address randomisation, and 49 and 59 with LTO and static,
  fixed-address linking. The last two give up a defence, so they are not the default.
- **"The library's default key is fine."** rcgen makes P-384 keys, and the handshakes of 500 starting labs
  showed as the top symbol of a profile that was meant to show frames. Keys are P-256 since 10dc26e.

## The simulator

| Where it could sit | Why not, or why |
|---|---|
| The kernel (`tc netem`) | The truest, but it needs root, which the README's commands must not |
| A proxy process | A second trip through the kernel for every byte |
| Below TLS, on the byte stream | Holds a separate ciphertext for each lab while it is in flight, which leaves the cache before it is written |
| **Above TLS, on whole frames, at the acceptor** | Holds references to shared plaintext; labs need no timers and wake once a frame |

Only the last was built. It gives the same arrival times as delaying segments, because a frame is of no
use until its last byte and all before it are there; the TLS and packet overheads are added by
arithmetic. It ran 1.2 ms late on average in the first table's runs, which is the timer's grain.

The part that took care is loss. How long a lost tail waits depends on what is sent *after* it, so a
frame's arrival cannot be fixed when it is queued. But everything sent later is still in the queue,
stuck behind the hole, so the head's arrival is worked out afresh from the queue whenever that changes.
`docs/design/wan.md` has the model and what it leaves out.

### How far it is from the truth

[docs/design/wan.md](../docs/design/wan.md) has the table. We feared for the rate across 250 ms, and it held: three runs
of three carried 128 Mbit/s over 0.1% loss, once the send buffer could grow to 32 MB. With Linux's 4 MB it
was 61. Our arithmetic had said 130, but a lost segment keeps its window in the buffer for a second trip.

The gap was where we had not looked, on the short link. At 40 ms and 128 Mbit/s the median frame took 80
ms, against 49 simulated. Without loss it took 43, and BBR was then still in its start-up, pacing at
1.6 Gbit/s. Our reading is that a loss ends that phase, and BBR then spreads each frame over most of a
tick. Its pauses to measure the round trip would explain the tail. We did not prove either
at the time; [real-network.md](real-network.md) has the traces and the cure.

The simulator was left as it is, and the gap published. `connection_mbit_per_s` can stand in for pacing,
but only for one rate of traffic at a time.

## Hostile peers

A frame's length is checked before anything is allocated. Handshakes run apart from accepting, at most
4,096 at once and for 5 s each, and one certificate may hold 256 connections to a node. The frame and
greeting decoders are property-tested on garbage, and a listener is sent 300 streams of it; none of that
found a fault. One trap was avoided by design: rustls keeps offsets into a half-received handshake
message, so the sealing path must be given those bytes too.

The simulator's [comparison with a real network](../docs/design/wan.md#against-a-real-network) was made at 652f23a.
