# A gateway that is short of CPU

**The problem.** A gateway that could complete 200 batches a second completed none of 300, and refused after seconds ([W294](bugs/W294-gateway-short-of-cpu-collapses.md)).
It parsed every body as it came, in one queue with everything else. So each step of a batch waited behind all the bodies that had come since.

## What was tried

The probe `gateway_short_of_cpu_collapses` gives a gateway a third of a core, and sends it batches of 100 spectra with 300 peaks each, which take 350 KB. Each figure is one run on an Intel with AVX-512.
Only the last row had cores of its own.

| Good batches a second, when so many are offered | 200 | 300 | About 430 | About 850 |
|---|---|---|---|---|
| 0.4.0 | 194 | 0 | 0 | 0 |
| Parsing gives way, and a body waits 40 ms at most in a standing queue | 208 | 206 | 175 | 66 |
| ... but a standing queue is bounded by its length, and refuses before the body is kept | | | | 73 |
| ... and bodies are read in pieces of 64 KB, not 16 | 199 | 217 | 226 | 171 |
| ... and a queue that has just refused counts as standing | 202 | 224 | 217 | 178 |
| The same, with all batches from one researcher | 201 | 220 | 212 | 183 |

**Parsing gives way.** Whoever has a turn to parse first lets its thread do all that is ready. Replies, answers and refusals then wait for one body at most, and the only queue that can grow is in plain sight.
That alone ends the collapse. On a whole core, the gateway completed 546 of 800 batches a second.

**A burst may wait, and a standing queue may not.** This is CoDel's distinction. We did not try to refuse by a request's age in its socket. A host that pauses a gateway for 100 ms would then cost an idle mesh batches,
and every step of a batch would still wait for as long as the limit. Nor did we feed the gateway's lag into its quota, which takes seconds to settle.

**At four times the limit, the cost of a refusal decides.** We guessed that copying the refused bodies was the cost, and refusing before that gained next to nothing.
Most of it lay in the 22 pieces of each body, each with a system call and a pass through the handler's timers and tokens. A refusal now takes about 0.1 ms, or 6% of a search, and most of that is the kernel's copy.
`MSG_TRUNC` would spare the copy, but only without TLS, and so only in benchmarks. Closing the connection would hide the refusal from clients that are still sending.

The larger pieces cost 48 KB more for each connection that has carried a large body, or 390 MB if all 8,192 have. So only gateways have them, and a head is still held to 16 KB.

**One slip.** At twice the limit the queue ran empty by chance, and the next half second passed for a burst: 6% of the replies were slow. Hence the last rule.

## Leaves and regionals needed no change

Their lag already counts in the delay that gateways steer by. Both leaves of 24 small labs shared one core with a busy loop, which left them 0.13 cores. `bench mesh` then sent batches of mean 100 for 8 s each.

| Offered a second | 200 | 400 | 800 | 1,600 |
|---|---|---|---|---|
| Good | 200 | 206 | 241 | 228 |
| Refused at once | 0% | 46% | 70% | 86% |
