# The promises, checked against what clients got

[The list](../check/promises.md) was gathered from the documents at 8bd944f, and is frozen. [The check](../check/README.md) records all that clients send and get
while nodes fail under load, and holds the record to that list. Whoever wrote it wrote none of the system. Every run is here, and none was repeated to get a pass.

## 8bd944f, with the check as it first was

Seed 3701, 300 s on 8 cores, at up to 90% of 1,024 batches a second: 177 faults, 170,927 answers, 4.7 million spectra and 16,035 deposits. No hit was wrong, and no deposit was lost.

| Promise | Times | What happened | Bug |
|---|---|---|---|
| FRE-3 | 1,175 | Healthy labs were `unproven` at gateways that were cut off from the directory | D10 |
| TIM-5 | 192 | Costly batches and look-ups waited out their deadlines for a paused lab | D4 |
| LIV-1 | 5 | One `as_of` batch found five healthy labs `behind`, at a healthy gateway. Its counts came from the other gateway, and their receipts were 0.3 s old | F29 |

## 8bd944f, with the staged episodes

A check that cannot find the known bugs proves little. These short runs, with 6 labs on 4 cores at 25 batches a second, were made while the episodes were written.

| Seed | Episodes | Violations | Bugs |
|---|---|---|---|
| 1, with TLS | `second_process`, `revocations`, `firewall`, `leaving` | SAV-2; REM-1, REM-2 and REM-7; FRE-3; LIV-1. The run did not count, because the check sent its tokens to a wrong path | A8; A5; D10; F29 |
| 2, with five replicas | `power_cuts`, `hostile_clients`, `given_up`, `hostile_lab`, `faulty_minority`, `failing_unlinks` | TIM-2, LIV-7 and LIV-1, from a gateway that was busy for 80 s; REM-8; SEC-5; REM-4 | C1; A1; C4; A16 |
| 3, with TLS | `abandoned_disk`, `clocks`, `frozen_gateway`, `revocations` | FRE-1 and REM-2; LIV-1 and FRE-3; TIM-1; REM-8; REM-1 | A15; D1 and D10; D6 and F31; A1 and F30; A5 |

What these runs missed:

- **A2 and A4 happened, and no rule spoke.** Two good replicas stayed out after `abandoned_disk`, which is now a violation. A revoked key fetched a deposit
  from a starting node, and was excused because the directory was down too. The episode now keeps the two apart.
- **C2 and C3** made replicas grow by 220 to 380 MB, and the limit is 400.
- **A3 and E2** did not show. `faulty_minority` now lasts longer. A3 needs a directory in which no record changes, which the load does not allow.

## cd700bd, with some of the fixes

A run of seed 4 with `second_process` alone, on d80b455, showed that the check still speaks the nodes' formats. It found nothing.

Seed 3702 then played all 13 staged episodes and `storm`, with five replicas and one gateway on TLS: 156 faults, 200,143 answers, 5.5 million spectra, 21,711 deposits and 17,423 trials of keys.
No hit was wrong, no answer was stale, and no deposit was lost or came back. What the runs above showed of A1, A2, A4, A5, A8, A15, A16, C1, C4 and D1 was gone. Of part D, only D1 had been fixed.
Violations are matched to bugs by how they look, and not by tracing their causes.

| Promise | Times | What happened | Bug |
|---|---|---|---|
| REM-8 | 5 | A revoked key of a lab read its records at all five replicas, a second after a restore | F30 |
| TIM-1 | 978 | A gateway answered late after its machine had stood still, clocks too. All but 6 had waited in a handshake | F31, D6 |
| TIM-1 | 1,461 | It answered late after a slow handshake: 527 times after a pause, 22 just after a freeze, and 912 under load alone | D6, F32 |
| TIM-1 | 2 | Answers over TLS were 6 and 11 ms late, from a busy gateway | D6 or D13 |
| TIM-2 | 43 | Refusals came over a second after the deadline | F32 |
| TIM-2 | 1 | An answer of 66 KB was cut short at its deadline | D5 |
| LIV-1, FRE-3 | 8,387 | Healthy labs were `unreachable` at the gateway on TLS, in 8 spells of up to 1.3 s, at 70% or 90% of the limit | D16, F32 |
| LIV-1 | 3 | Most batches were refused or partial 5 s after an episode, at 70% of the limit | D3, F32 |
| LIV-7, LIV-8 | 262 | Batches were refused under a light load | D3 |
| FRE-3 | 2,689 | Healthy labs were `unproven` at a gateway without the directory | D10 |
| TIM-5 | 31 | Costly batches and look-ups waited for a slow lab that was then paused | D4 |
| LIV-1 | 12 | `as_of` batches with the other gateway's counts found healthy labs `behind` | F29 |

## The bugs that it found first

- **F29. `as_of` with another gateway's counts finds healthy labs `behind`.** The counts had receipts 0.3 to 3 s old, and the asked gateway's view was probably older than that, though still valid.
  It sometimes gave up after 40 ms, where it could have read the directory or asked the lab. [The reference](../docs/reference/api.md) gives `behind` only for a lab that has not reached the count.
- **F30. A directory that has just been restored obeys revoked keys,** until a node gives the revocation back. At 8bd944f a revoked administrator made a token in that moment. The same moment would let a lab's stolen key withdraw a deposit.
- **F31. A gateway whose clocks stood still with it answers the requests that it held,** 13 s late. Nothing on its machine shows that time has passed.
- **F32. A gateway on TLS falls behind for a second or two, again and again, at 70% of the limit.** Handshakes then take up to half a second, refusals come 2 s after the request, and labs are `unreachable`.
  The gateway on plain HTTP beside it showed none of that. The check's clients open a new connection whenever none is idle, and [each handshake was costly](bugs/F32-tls-gateway-falls-behind.md).

## c33b169, after the last fixes

The three parts ran side by side, on 8 cores each, and played every episode. **The machine was starved.** Its host took 40 to 50% of the processor time, the nodes' cores were hardly ever idle,
and a sleeping process woke up to 2 s late. The measured limits were 57, 26 and 10 batches a second, against 1,024 at 8bd944f, and about three requests in four were refused.
The old build was not run beside them, so these runs cannot show that the host is the only cause. They tell much about lost data and wrong answers, and little about refusals.

| Seed | Part | Faults | Answers | Spectra | Deposits | Planted breaches caught | Exit |
|---|---|---|---|---|---|---|---|
| 4701 | 1 | 97 | 9,005 | 162,002 | 10,550 | 41 of 42 | 2: a breach of REM-2 was planted in an answer that covered no lab, where it was none |
| 4702 | 2, five replicas | 83 | 6,231 | 85,443 | 8,758 | 42 of 42 | 1 |
| 4703 | 3, TLS | Not counted | | | | Not finished | None: one of the check's threads crashed, and the run was ended after its rules had been applied |

No hit was wrong, no answer was stale, no deposit was lost or came back, and no revoked key worked. F30 and D6 did not show, nor did F32's late answers, though the load was far below that which caused them.
Violations are matched to bugs by how they look, and not by tracing their causes.

| Promise | 4701 | 4702 | 4703 | What happened | Bug |
|---|---|---|---|---|---|
| TIM-1 | 2 | | 2 | A gateway that had been frozen with its clocks answered late | F31 |
| TIM-5 | 6 | | | Batches waited for a slow lab that was then paused | D4 |
| LIV-7, LIV-8 | 1,946 | 831 | 1,141 | Batches were refused at a quarter of the limit, where the nodes' cores were still full | Starvation, perhaps D2 and D3 |
| LIV-1 | 5 | 5 | 5 | Most batches were refused or partial 5 s after an episode | Starvation, perhaps D3 |
| LIV-1 to LIV-3, FRE-3 | 171 | 49 | 26 | Healthy labs were `unreachable` | D16 |
| LIV-1 to LIV-3, FRE-3 | 502 | 353 | 72 | Healthy labs were `deadline`, `overloaded` or `stalled` | Starvation |
| LIV-1 to LIV-3, FRE-3 | 9 | 644 | 3 | Healthy labs were `behind`: 439 times up to 12 s after a power cut everywhere, and 183 times in one second after three of five replicas had restarted | D16 |
| FRE-3 | | 3 | | One lab was `unproven` 8 s after a restore, where 5 s are allowed | D16, probably |
| LIV-1, LIV-3, LIV-4 | 329 | 299 | 333 | Healthy labs failed deposits, withdrawals or changes of policy, or took over 10 s for them | None; probably starvation |
| SAV-9 | 1 | | 1 | A node had not refilled 150 s after it got an empty or old disk. Such work runs at a low priority | None; probably starvation |
| TIM-2 | 112 | 2 | | Refusals came over a second after the deadline, 111 of them just after every node had restarted | None; probably starvation |
| TIM-2 | 53 | | | A gateway took 5 s to start, where 4 s are allowed | None; probably starvation |
| LIV-6 | | | 1 | A replica exited because its disk had failed, just after that fault's end | Allowed; the check's error |
| COV-5, FRE-3, LIV-1, LIV-6, SAV-7 | | | 2,447 | One lab stayed `damaged`, because the thread that was depositing its lost files again had crashed | The check's crash, on F115 |

- **[F115](bugs/F115-list-asks-for-a-withdrawn-file.md) is new.** A list asked for a nameless, withdrawn deposit to be restored, which the check did not expect.
- **The second of `behind`** in 4702, at 354 s, came while the machine was calm. It ended as labs could record deposits again, so the 2 s for which [F30's fix](bugs/F30-restored-directory-obeys-revoked-keys.md) turns labs away may be its cause.
- **F29** may be behind two of them, in one `as_of` batch with the other gateway's counts. The directory's leader had just been partly cut off, and the gateway waited half of the batch's time for it.
- **The rows without a bug are not explained.** The check must be run again on cores that it has to itself.
