# The promises, checked against what clients got

[The list](../checks/promises/promises.md) was gathered from the documents at 8bd944f, and is frozen. [The check](../checks/promises/README.md) records all that clients send and get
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

## b6419d2

Seed 4704 ran for 150 s with TLS, beside a run of the tests. Of its 20,199 answers none was wrong. Its only violation was one spell of FRE-3, in 364 batches:
a healthy lab was `behind` for 2.7 s just after the directory's majority had returned (F116).

The three parts then ran one after the other, on 8 cores. **None passed, and the machine was starved again,** this time by builds on its other cores. The host took about half of the nodes' time.
The curators and the fixed streams need about two cores, which was all that the nodes got. So a quarter of the measured limit was no light load, and six requests in ten were refused.
After the first run the folder was moved to a file system in memory, which did not help.

| Seed | Part | Stolen from the nodes' cores | Idle | Limit | Faults | Answers | Spectra | Deposits | Planted breaches caught | Exit |
|---|---|---|---|---|---|---|---|---|---|---|
| 5701 | 1 | 53% | 4% | 20 | 131 | 7,716 | 90,286 | 10,322 | 42 of 42 | 1 |
| 5702 | 2, five replicas | 46% | 9% | 44 | 90 | 11,376 | 183,457 | 10,726 | 42 of 42 | 1 |
| 5703 | 3, TLS | 43% | 13% | 20 | 104 | 9,288 | 119,649 | 9,927 | 42 of 42 | 1 |

No hit was wrong, no answer was stale, no deposit was lost or came back, and no revoked key worked. All eight old or empty disks of labs were repaired within 31 s.

| Promise | 5701 | 5702 | 5703 | What happened | Cause |
|---|---|---|---|---|---|
| TIM-1 | 1 | | 7 | A gateway that had been frozen with its clocks answered late | F31 |
| FRE-3 | | 193 | | Labs were `behind` for 2 s after the directory had recovered | F116. Gateways pinned the new era's counts, while the labs were turned away as [F30's fix](bugs/F30-restored-directory-obeys-revoked-keys.md) asks. A lab takes no hint of another era |
| LIV-1, FRE-3 | 1 | 1 | | One batch found a lab `behind` | D16. A withdrawal was recorded, and a replica failed before the lab could read its place among the retirements. A gateway sends its hint only after a batch has missed the lab. One of the 193 above is the same |
| LIV-1 | 2 | 93 | | Labs were `behind` for up to 9 s after every node had restarted | The same wait as in F116, and then a starved node's work on its index, which begins only after that wait. It took 5 s at the lab that we traced |
| LIV-1 | 19 | | | Labs were `behind` for up to 1.3 s, without a fault or 5 s after one | Starvation. A lab has 1 s to index what it has published, and the deposits of the one that we traced took 5 to 6 s |
| LIV-1 | 3 | | | Two deposits got 503, and a withdrawal took 10.3 s | Starvation. A peer did not answer in time. Sleepers woke up to 1.4 s late beside the first, and 2.7 s beside the second |
| TIM-2 | 1 | | | A refusal came 1.1 s late | Starvation. A sleeper woke 0.9 s late |
| LIV-1, LIV-2, FRE-3 | 261 | 34 | 198 | Healthy labs were `deadline`, `overloaded` or `stalled` | Starvation, not traced one by one |
| LIV-1, LIV-7, LIV-8 | 632 | 964 | 317 | Batches were refused at a quarter of the limit, or 5 s after an episode | Starvation. It would hide D2, D3 and D16's refusals beside a refill, so these runs say nothing about those |

Two smaller runs, which are no substitute for the three parts, tell the host's share from ours:

- **Seed 5710** played `failing_unlinks` with 3 labs on 8bd944f and on b6419d2, side by side on the same four cores. The nodes took 0.58 and 0.57 cores. Both builds refused over half of the requests,
  and both broke LIV-1, LIV-3, LIV-7 and LIV-8. Only the old one broke REM-4 and TIM-2, and only the new one held up deposits for 10 s, four times.
- **Seed 5704** had TLS, 3 labs and a fifth of the deposits, and played `second_process` three times. The host took 57%, and yet the limit was 466. At 70% of that, **F32 did not show:** of 7,443 replies over TLS none
  was late, and no handshake took over 0.11 s. But that gateway refused 13% of them, nearly all with 429, and its twin 1%. Its refusals began while the limit was being passed, and fell from 19% to 6% in 35 s, so this looks like a cut that is slow to end (D2, D3).
  While the limit was being passed, it called labs `unreachable` 37 times (D16), and 25 of its refusals were over 0.1 s late, against none of its twin's. Two more batches were refused 6 s later (D3). It exited with 1.

### Other runs on that build

All had their folders in memory, and a host that took a quarter to a half of the time.

| Run | Result |
|---|---|
| `checks/probes/directory/replica_never_catches_up.py` (E3) | Passed: the replica caught up in 16.6 s. Its load needs 730 synced entries a second, which a shared disk had not allowed in three earlier runs, it seems |
| `checks/probes/storage/restart_rereads_every_record.py` (E7) | Passed, in 2.5 s. On the shared disk, both builds needed 77 s to write 5,000 of its 43,200 deposits |
| `checks/probes/storage/old_lab_restarts_slowly.py` (E7) | Twice it gave no verdict, because `up` gave up. The third time it passed, in 2.2 s. Its lab must first record 20,000 deposits from far away, which `up` allows 120 s. Side by side, that took 94 s on 8bd944f and 118 s now. Since [A1's fix](bugs/A1-revoked-keys-at-a-restart.md), each of those 157 calls takes one more round trip |
| `audit.floods --scene nearly_costly` | Failed, with 166 of 416 batches partial or refused, but two probes ran on the same cores. Then alone, with a third of the time idle or more: 74 of 423 on 8bd944f, and 73 of 420 now. So it is real, and old. The flood's deadlines are 60 s, which makes it look like C6 |
| `chaos --seed 5705` | Failed, because only 84% of the batches were good. That was its only violation, in 88 faults and 1,621 answers. It was not traced |

The audit's other floods, its removals and its three scripts were not run.

**[F120](bugs/F120-peers-deposits-hold-up-withdrawal.md) is new.** It was found in the nodes' logs, and may have had a part in the withdrawal that took 10.3 s.
The logs also show that the log's scrub warns "the deposit must be restored" of a file that was withdrawn and erased while it waited. Nothing else follows from that warning.

## 823f2af

**None of the three parts passed.** No hit was wrong, no answer was stale, no deposit was lost or came back, and no revoked key worked. This time the host took under 1% of the nodes' time.
Parts 1 and 2 ran side by side with 4 cores for their nodes, which were full even at a quarter of the limit. So part 3 gave its nodes 8 (`--mesh-cores 8`). Other runs shared the machine, and for a minute its clients' cores. All folders were in memory.

| Seed | Part | The nodes' cores were idle | Limit | Faults | Answers | Spectra | Deposits | Planted breaches caught | Exit |
|---|---|---|---|---|---|---|---|---|---|
| 5801 | 1 | 3% | 163 | 118 | 34,183 | 746,394 | 14,864 | 42 of 42 | 1 |
| 5802 | 2, five replicas | 8% | 97 | 92 | 30,194 | 617,239 | 11,525 | 42 of 42 | 1 |
| 5803 | 3, TLS | 19% | 466 | 114 | 98,566 | 2,548,490 | 13,003 | 42 of 42 | 1 |

| Promise | 5801 | 5802 | 5803 | What happened | Cause |
|---|---|---|---|---|---|
| TIM-1 | 7 | | 4 | A gateway that had been frozen with its clocks answered late | F31 |
| LIV-1, LIV-3, FRE-3 | 48 | 162 | 554 | Healthy labs were `unproven`, mostly in batches that ran to their deadline on full cores | [F220](bugs/F220-slow-read-leaves-lab-unproven.md), which is new, and came with F114's fix. A probe confirms it, and the spells are matched to it by how they look |
| LIV-1, LIV-8 | | 721 | | Labs were `behind` or late, and 8 batches were refused, up to 10 s after a power cut everywhere | 24 nodes rebuilt parts of their indexes on 4 full cores. It ended in the second in which the last one logged that it was done |
| LIV-1, LIV-2, FRE-3 | 247 | 145 | | Healthy labs were `deadline`, `overloaded` or `stalled`, in spells of about a second | Want of CPU. The cores were at least 88% busy around each spell, and mostly 99%. Some followed a restore of the directory, where F114's wait and second tries may have had a part |
| LIV-1, LIV-7, LIV-8 | 158 | 35 | | Batches were refused at a quarter of the limit, or most were 5 s after an episode at 70% | Want of CPU. The cores were 99% busy throughout, and in the spells at a quarter the refusals faded within 7 s. No cut was seen to outlive its cause (D2, D3) |

With 8 cores, nothing was refused or shed under a light load, and no answer over TLS was late but for F31. No lab was `behind` as the directory came back (F116) or around a withdrawal (D16), and none was wrongly `unreachable`.
The limits are far below the 1,024 of the first run. That build was not run beside these, so the gap is not explained. Changes after 823f2af have not been through the check.

| Other run | Result |
|---|---|
| `chaos --seed 5805 --seconds 60` | Passed: 94 faults, 1,620 answers, and 98.2% good batches |
| `audit run --seed 5804 --rounds 8` | Passed: 53 faults, 1,930 answers and 1,390 deposits. The usual run has 15 rounds |
| `audit.floods --scene nearly_costly` | Failed twice: 52 of 409 batches were partial or refused on 4 cores, and 28 of 410 on the 8 that it asks for. That is now [F221](bugs/F221-flood-of-wide-searches-costs-others.md) |

## 043e7ad

**No run passed.** No hit was wrong, no answer was stale, no deposit was lost or came back, and no revoked key worked where it was not excused. The runs came one after the other, with 8 cores for their nodes and their folders in memory.
Builds ran on the machine's other cores beside the last three. The limit is back at or near that of the first run, so the low ones above came from the machine.

| Seed | Part | Stolen from the nodes' cores | Idle | Limit | Faults | Answers | Spectra | Deposits | Planted breaches caught | Exit |
|---|---|---|---|---|---|---|---|---|---|---|
| 5811 | 1 | Not noted | Not noted | 466 | 113 | 83,820 | 2,238,066 | 14,184 | 42 of 42 | 1 |
| 6801 | 1 | 12% | 19% | 1,024 | 114 | 148,860 | 4,168,325 | 14,694 | 42 of 42 | 1 |
| 6802 | 2, five replicas | 13% | 18% | 787 | 95 | 127,915 | 3,503,832 | 13,372 | 42 of 42 | 1 |
| 6803 | 3, TLS | 13% | 19% | 787 | 126 | 160,265 | 4,401,692 | 13,043 | 42 of 42 | 1 |

Seed 5811 was run by one who had written fixes, and traced by one who had not.

| Promise | 5811 | 6801 | 6802 | 6803 | What happened | Cause |
|---|---|---|---|---|---|---|
| TIM-1 | 27 | 56 | | 207 | A gateway that had been frozen with its clocks answered late | F31 |
| LIV-2, LIV-3, FRE-3, SAV-2 | | | 131 | | Healthy labs were `unproven`, in batches that all ran to their deadline | The first cause of [F220](bugs/F220-slow-read-leaves-lab-unproven.md) |
| FRE-3 | 44 | | | 68 | Healthy labs were `unproven` in batches with time left | Its second cause. In 6803 each such lab had deposits under way. The spell in 5811 is matched by how it looks |
| LIV-1 | 1 | | | | A file that was sent again got 503, while the lab's other node was withdrawing it | [F230](bugs/F230-repeat-beside-a-withdrawal.md), which is new |
| FRE-3 | 1 | | | | A healthy lab was `stalled`, 0.44 s after its leaf had turned deaf | [F231](bugs/F231-deaf-leaf-calls-a-lab-stalled.md), which is new |
| LIV-2 | | | 1 | | A healthy lab was `stalled` after 0.23 s, and `overloaded` in the batches beside that one | Probably akin to F231. A throttled leaf was 0.66 s behind with its sockets, so that its labs would have seemed silent. The logs do not show which path gave the reason |
| LIV-1 | | | 29 | | Two labs were `behind` for 6.8 s after a power cut everywhere | [F232](bugs/F232-small-lab-behind-after-a-power-cut.md), which is new. The runs above put it down to starvation |
| LIV-1 | 1 | | | | Only 362 of 991 batches were complete from 5 s after `given_up`, at 70% of the limit | The mesh was full, since its limit had fallen as deposits came. [D3's page](bugs/D3-refusals-outlast-the-fault.md) has the evidence |

### Other runs on that build

| Run | Result |
|---|---|
| `audit.removals` | All 62 cases passed |
| `checks/audit/all` | Failed. Seeds 1 and 4 passed. Seeds 2, 3 and 5, which have `--wan global`, broke L3 11 times and nothing else: [F233](bugs/F233-restart-of-a-far-directory.md), which is new. Every planted breach was caught. The removals shared its 8 cores, which were a third idle |
| `checks/audit/chosen` | Failed. Its five meshes with `--wan global` broke L3 seven times and nothing else (F233 and [F340](bugs/F340-far-labs-late-after-a-blackout.md)). The other four passed |
| `checks/audit/directed` | Failed. Seeds 12, 14 and 18, with `--wan global`, broke L3 eight times and nothing else (F233 and F340). Six others passed. Seed 16 passed too |
| `audit.floods` | 14 of 15 scenes passed. In `nearly_costly`, 7 of 413 batches were partial (F221) |
| The 14 older probes, and 11 of E3, E5, E7, F93, F95 and F113 | All passed. `old_lab_restarts_slowly` took 116 s in all, so it is still close to not being staged |

## b9b7bcf

This build reads the directory for every batch (F140). **One of the three parts passed.** No hit was wrong, no answer was stale, no deposit was lost or came back, and no revoked key worked.
The runs came one after the other, with 8 cores for their nodes and their folders in memory, while builds and tests ran on the machine's other cores. The audit below shared two of those 8 cores, and the clients' four, with most of 6813.

| Seed | Part | Stolen from the nodes' cores | Idle | Limit | Faults | Answers | Spectra | Deposits | Planted breaches caught | Exit |
|---|---|---|---|---|---|---|---|---|---|---|
| 6811 | 1 | 23% | 19% | 466 | 118 | 69,369 | 1,793,736 | 13,879 | 42 of 42 | 1 |
| 6812 | 2, five replicas | 15% | 16% | 466 | 67 | 101,833 | 2,763,113 | 13,802 | 42 of 42 | 0 |
| 6813 | 3, TLS | 10% | 18% | 466 | 100 | 107,458 | 2,842,595 | 12,870 | 42 of 42 | 1 |

| Promise | 6811 | 6812 | 6813 | What happened | Cause |
|---|---|---|---|---|---|
| TIM-1 | 48 | | 65 | A gateway that had been frozen with its clocks answered late | F31 |
| LIV-3 | 12 | | | A lab was `unproven`, while one of its three nodes had missed the start of a new era | [F320](bugs/F320-node-of-an-old-era.md), which is new, and came with the fixes of F220 and F251 |
| TIM-2 | | | 1 | A request got a reset, 9 ms after its gateway's clock had leapt 30 s ahead | [F321](bugs/F321-clock-leap-drops-a-request.md), which is newly found, and old |
| LIV-1 | | | 1 | Only 434 of 972 batches were complete from 5 s after `mass_pause`, at 70% of the limit | The mesh was full. Its cores were 6% idle, and 7% before the pause, when it already refused many batches at that load. Labs were still shedding then, so no cut outlived its cause. The audit was being judged beside it |

F220's other causes and F230 to F232 did not show. **The limit was 466 each time, where the last three runs of 043e7ad had 787 to 1,024.** One earlier run of that build had 466 too.
The two builds were not run side by side, and the stolen share explains the gap poorly, so it may be a cost of the fixes. The fixes of F320 and of F330 to F332 came later, and have not been through the check.

| Other run | Result |
|---|---|
| `chaos --seed 6815 --seconds 60` | Passed: 102 faults, 1,956 answers, and 99.1% good batches |
| Seed 3 of `checks/audit/all`, with `--wan global` | Failed, in 98 faults and 4,965 answers. It broke L3 twice and nothing else, both by [F340](bugs/F340-far-labs-late-after-a-blackout.md): labs were `behind` for 6.6 s after the last crash of everything, and one that had restarted during an outage of the directory for 5.7 s. After that outage, F233's `stale_members` ended in 3.5 s. The other four meshes were not run |

## 3c46edec

**No run passed.** No hit was wrong, no answer was stale, no deposit was lost or came back, and no revoked key worked. The runs came one after the other, with 7 cores for their nodes and their folders in memory.
Other tests used the machine's other cores. Small probes, and a second checker at idle priority, shared the clients' three cores during 7102 and 7103.

| Seed | Part | Stolen from the nodes' cores | Idle | Limit | Faults | Answers | Spectra | Deposits | Planted breaches caught | Exit |
|---|---|---|---|---|---|---|---|---|---|---|
| 7101 | 1 | 0.2% | 30% | 2,924 | 113 | 416,361 | 12,155,851 | 14,861 | 42 of 42 | 1 |
| 7102 | 2, five replicas | 0.8% | 32% | 2,249 | 80 | 271,040 | 7,830,238 | 13,146 | 42 of 42 | 1 |
| 7103 | 3, TLS | 1.6% | 28% | 1,730 | 104 | 357,485 | 10,335,044 | 13,288 | 42 of 42 | 1 |
| 7105 | Eight kinds of episode, `--wan global`, a lab of 900,000 spectra | 2.9% | 52% | Set to 300 | 170 | 49,211 | 1,155,931 | 8,870 | 42 of 42 | 1 |

| Promise | 7101 | 7102 | 7103 | 7105 | What happened | Cause |
|---|---|---|---|---|---|---|
| TIM-1 | 244 | | 20 | | A gateway that had been frozen with its clocks answered late | F31 |
| OPS-2 | 4 | | | | A gateway closed its longer batches without a reply, 2 s after SIGTERM | F380, which is new |
| LIV-2 | | 6 | | | A healthy lab was `stalled` after 0.25 s, while one leaf was partly cut off | F382, which is new. Two probes show that bug, and this spell is matched to it by how it looks |
| FRE-3 | | | | 9 | Far labs that had just deposited were `deadline`, as the directory lost its power or came back | F234, by how it looks |
| LIV-1 | | | | 1 | A lab that had just deposited was `deadline` in one batch, with no fault in force | Not traced. That WAN loses 0.1% of its segments |
| ACC-6 | | | | 3 | A lab was ruled out, and so covered, for researchers whom it had blocked for 10 s | [F435](bugs/F435-first-block-while-cut-off.md). The lab blocked nobody when it was cut off from those gateways. The frozen list excepts that, but the documents no longer did |

The limits are far above the 466 of b9b7bcf, with little stolen, so that one probably came from the machine. F320 and F321 did not show.

### Stricter rules on the same records

- **Every answer had every receipt and every confirmed removal from before it was asked for,** with no 10 s of grace, also with `stale_members`. No list lacked one from 10 s before, and no change of policy got 200 while a node was down.
- **The check excused two new bugs.** In 7101, 276 batches that had been sent before a SIGTERM were closed unread (F381). Its rule wanted SIGTERM to be the only fault.
  In 7103, labs were `deadline` 5,352 times in answers that took under half their time, for 1.6 s after a frozen leaf woke (F383), and 360 times after other leaps of clocks. It put those down to want of CPU. Both rules have since been made stricter.
- In 7105 a lab's count fell from one answer to a later one, for up to 21 s, around faults of the directory or its links. None fell below a receipt, and no promise forbids it.
- Two uploads of one file at the same moment mostly both get 201, with the same number.
- At 70% of the limit, 7101 refused up to half of the batches in some calms, while the nodes' cores were up to 26% idle. That was not traced.

| Other run | Result |
|---|---|
| `chaos --seed 7104 --seconds 60` | Passed: 89 faults, 1,666 answers, and 99.7% good batches |
| `audit.removals` | All 62 cases passed |
| `audit.floods` | All 15 scenes passed, `nearly_costly` too |

## 99c075de

**No run passed.** No hit was wrong, no answer was stale, no deposit was lost or came back, and no revoked key worked. The runs came one after the other, with 7 cores for their nodes and their folders in memory.
Other tests used the machine's other cores. A second checker at idle priority shared these cores during 7302 and 7303, and F490's probes shared the clients' three during most of 7303.

| Seed | Part | Stolen from the nodes' cores | Idle | Limit | Faults | Answers | Spectra | Deposits | Planted breaches caught | Exit |
|---|---|---|---|---|---|---|---|---|---|---|
| 7301 | 1 | 1.5% | 38% | 2,249 | 92 | 323,169 | 9,387,061 | 15,208 | 44 of 44 | 1 |
| 7302 | 2, five replicas | 0.8% | 28% | 2,249 | 88 | 385,347 | 11,206,151 | 15,272 | 44 of 44 | 1 |
| 7303 | 3, TLS | 1.4% | 35% | 1,730 | 104 | 309,633 | 8,857,796 | 13,524 | 44 of 44 | 1 |

| Promise | 7301 | 7302 | 7303 | What happened | Cause |
|---|---|---|---|---|---|
| TIM-1 | 89 | | 83 | A gateway that had been frozen with its clocks answered late | F31 |
| FRE-3 | | 1 | | A healthy lab was `overloaded`, in a batch that was sent just as a leaf woke from a pause of 13 s | Perhaps F490, by reading. Over 100 staged pauses did not show this symptom |
| REM-7 | | | 12 | For 0.07 s, as a gateway's cut from the directory healed, a lab that had left 14 s before was `unreachable`, without `stale_members`. It gave no hit | F491, which is new. Its cause comes from reading: the question that clears `stale_members` asks only whether a lab has joined |

- **F490 is new, and was found while tracing 7302.** After some wakings of a paused leaf, a lightly loaded mesh refuses batches for up to half a second (LIV-8). 3c46edec does so too.
- F380 to F383 did not show, although the rules for F381 and F383 are now stricter.
- In 7301 and 7302, every answer had every receipt and every confirmed removal from before it was asked for, with no 10 s of grace. There was no time to hold 7303 to that.
- At 70% of the limit, 7301 refused about a quarter of the batches in the calm after `storm`. That was not traced.

`checks/audit/all` ran once on 3777f0a8. Four of its five meshes passed, two of them on `global`, so F340 is gone there. Seed 2 broke L1 and L3, which is F499.

## 270cb5cb

**No run passed.** No hit was wrong, no answer was stale, no deposit was lost or came back, and no revoked key worked. The runs came one after the other, with 5 cores for their nodes and their folders in memory.
Builds and other tests ran beside them, some on the same cores during 7401, and the scripts below shared the clients' three cores. Use of the CPU was sampled only from 7402 on.

| Seed | Part | Stolen from the nodes' cores | Idle | Limit | Faults | Answers | Spectra | Deposits | Planted breaches caught | Exit |
|---|---|---|---|---|---|---|---|---|---|---|
| 7401 | 1 | | | 1,331 | 123 | 167,696 | 4,816,856 | 14,421 | 44 of 44 | 1 |
| 7402 | 2, five replicas | 1.5% | 15% | 1,024 | 84 | 159,464 | 4,485,371 | 13,399 | 44 of 44 | 1 |
| 7403 | 3, TLS | 3.8% | 19% | 1,730 | 132 | 197,551 | 5,525,284 | 13,386 | 44 of 44 | 1 |

| Promise | 7401 | 7402 | 7403 | What happened | Cause |
|---|---|---|---|---|---|
| TIM-1 | 37 | | 140 | A gateway that had been frozen with its clocks answered late | F31 |
| LIV-2, LIV-3 | | 2 | | In a surge, beside a throttled or cut regional, a running lab was `stalled` | F550, which is new. That these two had its cause comes from reading |
| LIV-1 | | 3 | | A healthy lab of three was `unproven` in batches that took 0.95 s, during an election at 90% of the limit. Most other labs were `deadline` or `overloaded` in them | Probably its peers' word came too late, for want of CPU. That comes from reading, and was not staged |
| LIV-7, LIV-8 | | | 1,403 | For 14 s, about a quarter of the batches were refused at 25% of the limit | The host took 23 to 33% of the nodes' cores at that time, and they were 2 to 4% idle |
| LIV-1 | 2 | 1 | 2 | At 70% of the limit, 54 to 65% of the batches were refused or partial in the calm after `revocations`, `gateways_only`, `lost_reply`, `clocks` and `firewall` | Traced only in part: see below |

- **F550 is new.** If a lab is being shed and a regional falls silent, about one batch calls that lab `stalled` and not `overloaded`. It was staged five times of five, and neither fault does it alone.
  By reading, the gateway forgets the twin regional's `overloaded` while it still awaits the silent one. That is [F334](bugs/F334-overloaded-lab-is-called-stalled.md) one tier up, and [has since been fixed](bugs/F550-silent-regional-calls-overloaded-lab-stalled.md).
- **The five calms.** After `lost_reply` and `clocks` the nodes' cores were only 4 to 10% idle, with 3 to 6% stolen, so the mesh was full at half of the rate that it had carried before, or less. We did not find out why each batch cost more.
  After `firewall` they were up to 20% idle while two thirds of the batches were refused, so the cut may also fall too slowly. Nothing is known of 7401's two. 7101 and 7301 showed such refusals too.
- In all three, every answer had every receipt and every confirmed removal from before it was asked for, with no 10 s of grace.

### Promises that the check does not cover

Each was tried once by a script of its own, on a small mesh, and all held. The faults were kills, SIGTERM and pauses.

| Promise | What was tried |
|---|---|
| ACC-5 | A lab of three granted exactly its budget of 1,000: at rest, through restarts of one node and of all, through pauses, and with each disk emptied in turn. A look-up cost one spectrum |
| ACC-1, REM-9 | All 192 policies over a researcher, two groups and everyone. A removal from a group took effect, and a group's block outlasted a new token |
| ACC-7, ACC-8 | The ration of peaks, and none for an untrusted researcher, a suspended lab or a withdrawn deposit. The log's counts for one researcher. A first try did not count, because the script spoilt the node's settings |
| SEC-2 | No file name or peptide lay outside the lab's `data_dir`, or in any `/healthz` or `/metrics` |
| CLI-4, CLI-5 | 47 runs of `search --require-complete` under 48 faults gave the hits of a run without faults |
| CLI-6 | `follow` printed each of 60 matches once, under 19 faults and 4 restarts of its own |
| CLI-7 | 22 runs of `identify`, each signalled three times, under 43 faults, gave the `psms.tsv` of a run without faults |
| REM-10 | `lab watch` made 50 deposits of 50 files, under 25 faults and 12 kills of its own, and brought back none of the 6 that were withdrawn and then gzipped |
| TIM-6 | `search` dropped an answer that a proxy had held past its deadline, and asked again |

## 22a8f862, after the round's last fixes

**No run passed.** No hit was wrong, no answer was stale, no deposit was lost or came back, and no revoked key worked where it was not excused. The runs came one after the other, with 5 cores for their nodes and their folders in memory.
Builds and other tests used the machine's other cores. The shares of the CPU are means over the episodes and their calms.

| Seed | Part | Stolen from the nodes' cores | Idle | Limit | Faults | Answers | Spectra | Deposits | Planted breaches caught | Exit |
|---|---|---|---|---|---|---|---|---|---|---|
| 7501 | 1 | 0.2% | 28% | 1,024 | 116 | 175,014 | 4,962,030 | 14,406 | 44 of 44 | 1 |
| 7502 | 2, five replicas | 1.0% | 26% | 606 | 87 | 119,570 | 3,264,481 | 12,601 | 44 of 44 | 1 |
| 7503 | 3, TLS | 2.7% | 20% | 1,024 | 117 | 183,182 | 5,061,680 | 13,452 | 44 of 44 | 1 |

| Promise | 7501 | 7502 | 7503 | What happened | Cause |
|---|---|---|---|---|---|
| TIM-1 | 117 | | 276 | A gateway that had been frozen with its clocks answered late | F31 |
| LIV-3 | 1 | | | A lab of three was `deadline` in a batch of 200 spectra, which was sent 0.06 s after one of its nodes got a slow link | Not traced. By reading, a leaf asks another node only if the first falls silent, and one on a slow link may not |
| LIV-3 | | 12 | | A lab of three was `stalled` after 0.1 s, in batches that were sent within about 20 ms. One of its nodes was throttled, and a leaf had been deaf until 0.85 s before | Not traced. The nodes' cores were a third idle, so it was not want of CPU |
| FRE-3 | | | 30 | A lab of one was `deadline`, in batches that were sent 4.1 to 4.4 s after a restored directory started with one slow disk | The lab's log shows that it had just noticed the restore, and had its deposits recorded 0.9 s later. It probably held the batches meanwhile. The check allows `behind` and `unproven` then, but not `deadline` |
| FRE-3, LIV-1 | | | 4 | A healthy lab of one was `deadline` at 25% of the limit, in batches that were sent within about 0.1 s | Probably want of CPU. The nodes' cores were at most 2% idle, with up to 4% stolen. We did not find out why so light a load filled them |
| LIV-1 | 1 | | | Only 1,048 of 2,213 batches were complete from 5 s after `slow_then_paused`, at 70% of the limit | The mesh was full. It had recovered, and nearly every batch was complete for 4 s. Then the nodes' cores had no idle time for 3 s, with no fault and almost nothing stolen. They had been 1 to 10% idle at that load 15 s before |

**The two spells of LIV-3 may be new bugs.** They have no id and no probe, because neither could be staged on a small mesh of the same build. All of those answers named the lab as missing.

| What was staged | Batches | Lacked a lab |
|---|---|---|
| Each node of a lab of three in turn got a link of 0.05, 0.3 or 2 Mbit/s, at 60 batches a second | 4,506 | 0 |
| The same with 0.3 or 2 Mbit/s, at 225 batches a second and with larger libraries | 15,053 | 0 |
| Each node in turn was cut off from the aggregators | 1,502 | 0 |
| One node was throttled | 10,528 | 0 |
| One node was throttled while each leaf in turn was deaf, once without deposits and twice with them | 31,605 | 0 |

## 0ddfebd2, after the fixes since 0.2.0

**No run passed.** No hit was wrong, no answer was stale, no deposit was lost or came back, and no revoked key worked. Every violation was of a kind that rests on timing, but one of them is a new bug.
`.ci/rest` ran once, drew the seeds, and played the three parts side by side. Each had 8 cores of its own, 4 of them for its nodes, where the last runs had 5. Use of the CPU was not sampled.

| Seed | Part | Limit | Faults | Answers | Spectra | Deposits | Removals | Planted breaches caught | Exit |
|---|---|---|---|---|---|---|---|---|---|
| 598640 | 1 | 1,331 | 109 | 194,465 | 5,565,294 | 14,801 | 2,711 | 44 of 44 | 1 |
| 756871 | 2, five replicas | 1,024 | 91 | 163,588 | 4,556,901 | 13,459 | 2,365 | 44 of 44 | 1 |
| 133987 | 3, TLS | 1,331 | 126 | 198,195 | 5,554,255 | 13,218 | 2,412 | 44 of 44 | 1 |

| Promise | 598640 | 756871 | 133987 | What happened | Cause |
|---|---|---|---|---|---|
| TIM-1 | 215 | | 215 | A gateway that had been frozen with its clocks answered late | F31 |
| FRE-3 | | 1 | 11 | In three batches, a gateway without the directory called healthy labs `behind`. Each had `as_of` with counts that this gateway had just given | [F890](bugs/F890-as-of-with-own-counts-is-behind.md), which is new. It was staged, and 0.2.0 does not have it |
| LIV-2, LIV-3 | | 2,022 | | For 1.4 s at the start of a surge to 250% of the limit, healthy labs were `stalled`. One of the two leaves stuttered | Not traced. Probably the other leaf was starved, and so both paths were silent |
| LIV-1 | | 671 | | For 0.75 s, healthy labs were `stalled`. It came about 2 s after `hostile_lab`, when the load had jumped back to 70% | Not traced. Most batches beside them were refused or had labs as `deadline`. No node had a fault |
| LIV-1 | 1 | 2 | | At 70% of the limit, only 31 to 45% of the batches were complete from 5 s after `second_process`, `power_cuts` and `hostile_lab` | Nearly all of the rest were refused, so the mesh held itself to be full. It completed 170 to 380 batches a second. Earlier runs showed that too, and F205 may have a part |
| LIV-1, LIV-8 | | | 298 | At 25% of the limit, a lab of one was `deadline` or `overloaded` for 0.6 s, and batches were refused for 0.7 s and later for 2.3 s | Not traced. Probably want of CPU: sleepers on the nodes' cores woke up to 73 ms late around then, and those on the clients' cores did not |

The two spells of `stalled` are larger than any since the runs on starved cores. The nodes had fewer cores than last time, and the check was not run on 0.2.0 beside this. So we cannot say whether they are new.

### The probes that CI leaves out

There were 93 runs: 86 timed probes, and 7 runs with an earlier binary. None crashed, and all were staged.

| Verdict | Runs | Which |
|---|---|---|
| Passed | 83 | Among them all 7 with an earlier binary |
| Failed, as expected of an open bug | 9 | D5, F31, F205, F396, F596, F625, F628, F636 and F741 |
| **Failed** | 1 | `short_deadline_calls_a_lab_unproven`, of the fixed F391 |

In that probe, 1 of 80 answers at a deadline of 500 ms called the lab `unproven`. It was 30 of 80 before F391 was fixed. The probe was not run again on this build. One run on 0.2.0 passed, which says little at such a rate.
By reading, both builds give up on a late read after three times its usual length, or once a glance has failed. The simulated network loses segments, so one read may have taken that long. That is a guess.

### Once more, on 8a568ce5

The whole check ran on seeds 9101 to 9103, with 190,390, 174,322 and 264,662 answers. No result was wrong. 22 answers were late (F31), and three had a healthy lab as `behind` (FRE-3, the rest of F890). The timed probes were not run again.

### The list against the documents

`checks/promises/promises.md` still has a row for each promise of `docs/reference/promises.md`. That page has changed in two sentences since 0.2.0, which are NEW-11 and NEW-12. Three things do not quite agree.

- COV-5 allows `damaged` only for lost deposits. The page now allows it for a disputed number too, which only NEW-12 says.
- The page says that a lab answers the batches that are pinned to a gateway's retirements. Since [F781](bugs/F781-hint-lets-an-unpublished-retirement-through.md), it does not if the deposit is unpublished and the lab has only that gateway's word.
- The check has no rule of its own for NEW-1 to NEW-18, and stages no dispute and no forged hint. So these runs say little about them.

## Contexts, a lost region, and the read beside the search

The checker wrote none of these changes. The list has ten new rows. Curators now give and correct contexts, a stream of searches and look-ups uses `where` and `context`, and the inspector reads the ledgers.
A deposit that is being corrected may match or not. The rule takes the answer's word for just those deposits, and demands the exact top k over the rest and them.
The short check keeps its old workload, because two runs cannot show that new rules are steady on a busy machine.

Each seed was run once. The first two ran on a build with the read beside the search and a draft of the guesses. The others ran on a build with the guesses as they were about to land, the quota and the cheaper wire.

| Seed | Network, cores | Episodes | Faults | Answers | Filtered | Corrections | Wrong, stale, lost or late | Violations that rest on timing |
|---|---|---|---|---|---|---|---|---|
| 91001 | `lan`, 6 quiet | Seven | 130 | 71,349 | | | 0 | 16 |
| 91002 | `global`, 6 quiet | Five | 117 | 45,758 | | | 0 | 282 |
| 91003 | `global`, busy | `lost_region`, `restore` | 22 | 17,651 | 1,460 | 1,160 | 0 | 6 |
| 91004 | `lan`, 6 quiet | `split`, `restore`, `storm` | 84 | 21,665 | 1,083 | 1,368 | 0 | 0 |

One region was killed and one frozen. Their labs were covered within 15 s, and no other lab was missing but for want of CPU. Every planted breach was caught, though none is planted for LIV-12.

**A rule of ours was wrong.** CON-5 fired 12 times. Each was a look-up whose row had no `by_context`, while `deposits` had `{}` for that lab. That is a deposit without a context, at a lab that had answered,
so nothing leaked. The rule now allows just that, and the kept records were judged again.

**These violations were not traced,** and the same seeds were not run on 0.2.0. In 91002 the rate was set and not measured, and 67 nodes had three cores, so 28% of the requests were refused.

- Healthy labs were `behind` until 9 s after a restore, where 5 s are allowed: 264 times in one spell of 91002. 91003 had 4 such answers in its restore.
- A healthy lab was `unproven` at the cut-off 7 times, also a lab of one node with no fault anywhere. In the answers that we read, other labs were `deadline` or `overloaded`.
- A healthy lab was `deadline` under a light load 18 times. In 91001 a leaf and one of the lab's three nodes had faults at once.
- Nine deposits or withdrawals took about 10 s or failed, one batch was refused under a light load, and after the storm of 91002 only 49% of the batches were complete.

The check does not count how many batches started from guesses, so it may say little about their repairs.

## The whole check after the tree, the guesses and the new sheets

It ran once on 3e10f370, with 10 to 12 cores for each part. No answer had a wrong or stale hit, and no deposit was lost.

| Part, seed | Mesh | Faults | Answers | Violations |
|---|---|---|---|---|
| 1, 92101 | lan | 105 | 160,285 | CON-4 7 times ([F1000](bugs/F1000-withdrawn-context-stays-on-a-disk.md)). 12 late answers of a frozen gateway (F31) |
| 2, 92102 | global, five replicas | 81 | 28,753 | 333 slow or failed changes, 197 `behind` and 12 `deadline` ([F1001](bugs/F1001-slow-deposits-and-behind-on-far-links.md)) |
| 3, 92103 | lan, TLS | 102 | 125,250 | CON-4 4 times. 14 late answers (F31). 6 `deadline` |

In part 2 the checker missed one of its 51 planted breaches, one of EXA-1. So that part's verdict on exactness is weaker than the others'. We did not count how many batches had guessed thresholds.

Of the 102 runs of probes that CI leaves out, 94 passed and 6 failed as expected of open bugs. Two could not read the new frames, and passed once [their stand-in was mended](changed-tests.md#the-probes-own-lab).

## Repairs and levels

The checker wrote none of the whole repairs, the records, the ticks, the kernel or the levels. The list has 13 new rows. No earlier run is known to have had a repair, since labs this small are never guessed for. These runs had drills, at a set limit of 60 batches a second, or 150 in the short check.
**None had a wrong or stale hit, or a lost or revived deposit.** CON-4 held in all three runs with `bad_disks`.

| Seed | Mesh and cores | Episodes | Faults | Answers | Guessed | Repaired | Violations |
|---|---|---|---|---|---|---|---|
| 122001 | `global`, 2 quiet cores for the nodes | Six, with `lost_region` | 108 | 21,394 | 4,299 | 1,883 | 3,160 that rest on timing. The nodes were starved, and sleepers woke up to 1.2 s late |
| 122002 | `lan`, busy | `bad_disks` three times | 80 | 10,819 | 2,169 | 887 | 28 `unproven`. 26 were [F1221](bugs/F1221-repair-after-a-restart-loses-labs.md), and 2 with `where` were not traced |
| 122005 | `lan`, TLS, a lab of 800,000, 3 quiet | `storm`, `outage`, `bad_disks` | 102 | 13,173 | 2,709 | 986 | One LIV-6, which we put down to the check |
| 122006 | `global`, ticks of 60 ms, 4 quiet | `lost_region`, `storm`, `restore` | 74 | 15,954 | 3,119 | 1,315 | 108 `behind` and 71 `deadline` |
| 122007 | `lan`, ticks of 60 ms, busy | Four, with `bad_disks` | 54 | 12,379 | 2,423 | 1,045 | None |
| 1 | The short check, busy | Its seven | 139 | 35,434 | 7,823 | 2,517 | One late answer (F31) |

The first two ran before F1221 was fixed. The `behind` of 122006 came 4.6 to 7.3 s after a restored directory had left a crash loop, and looks like F1001. Its `deadline` was not traced. A drill's two trips around the world may just not fit into a second.
**Only `--large-lab 800000` reaches the fragment index, and only `-- --set all.tick_ms=60` gives labs ticks of their own.** The three parts do neither.

By reading, a repair cannot make an answer wrong. `verify` judges each reply against the final pins, retirements and k-th scores, whatever was asked in between. A pin that moves in between could lose a lab, which was F1221.
A repair's thresholds outlast the loss of one lab. If two are lost, the others may need a second repair.

**The checker had three faults of its own.**

- A planted breach of EXA-1 seemed to be missed if it landed in an answer with `where`, since a wrong hit is called CON-1 there. The record of 92102 is gone, so we planted every breach in each of 499 answers of 122002. All 81 misses of EXA-1 were of that kind, and so were 4 of EXA-6. None went unseen.
- One planted `declined` was no breach, because the lab might truly have declined. With both mended, no breach was missed in those answers.
- In 122005 a node was found dead by SIGKILL, 0.5 s after a fault in which its disk may kill it. Its log ends within that fault, so it was probably slow to die. The check now waits for a node that has its signal.

**Upgrades with mishaps** (`--mishaps`, seed 122004) gave 55 wrong answers, which is [F1220](bugs/F1220-old-aggregator-drops-an-option.md). With the fix, the same seed had no violation in 7,082 answers.
The rest held at once. The level does not rise while a gateway is cut off, and a lab that was down hears of it. A lab's old and new node refill each other, a lab's node can come back with its old disk and binary, and a restore keeps the level.

## On c64056a8

These ran after the last change of behaviour. The first three had four cores each, for nodes and clients together, which is less than the check asks for. So parts 2 and 3 ran again on ten, with new seeds.
**No run had a wrong or stale hit, or a lost or revived deposit, and each caught all 53 planted breaches. But every run broke rules that rest on timing.**

| Seed | Episodes | Cores, and limit | Faults | Answers | Repaired | Violations |
|---|---|---|---|---|---|---|
| 122101 | Part 1 | 4, set to 90 | 95 | 24,968 | 2,004 | FRE-3 5, LIV-1 84, LIV-7 23, LIV-8 62, TIM-1 8 |
| 122102 | Part 2, five replicas | The same | 80 | 24,539 | 0 | FRE-3 38, LIV-1 98, LIV-2 2, LIV-7 105, LIV-8 300 |
| 122103 | Part 3, TLS | The same | 113 | 28,818 | 2,298 | LIV-1 34, LIV-2 19, LIV-8 191 |
| 122104 | `storm` and `bad_disks`, with a lab of 800,000 | 4, set to 60 | 82 | 6,071 | 449 | LIV-1 1, LIV-7 89 |
| 122105 | Three, on `global` with ticks of 60 ms | 8, set to 60 | 62 | 17,680 | 1,440 | FRE-3 13, LIV-1 41, LIV-2 3, LIV-4 6 |
| 122112 | Part 2, five replicas | 10, measured as 1,024 | 83 | 196,073 | 0 | FRE-3 14, LIV-1 24, LIV-8 290 |
| 122113 | Part 3, TLS | The same | 116 | 164,332 | 10,757 | LIV-1 34, LIV-3 2, LIV-7 25, LIV-8 46, TIM-1 13 (F31) |

**The refusals under a light load stayed with enough cores,** in three spells of 3 to 10 s. Those that we read were 429 for the heavy researcher, after a fault. That looks like [F1240](bugs/F1240-busy-labs-get-no-surge.md), at a quarter of the limit.
The last two runs also had 72 healthy labs as `unproven`, 29 of them in a warm-up with no fault. We traced neither.

Of 300,000 new schedules of the lab's simulation, 29,223,360 and 29,235,068 failed, with the assertion of F783. The audit, `scripts/plant-bugs` and a whole million did not run.

Of the 106 runs of probes that CI leaves out, 99 passed, and 5 failed as expected of open bugs. **Two failed, and were neither traced nor run again.** In `new_group_member_makes_answers_partial` (F625), 1 of 458 answers had `stale_members`.
In `overloaded_lab_is_called_stalled` (F334), 3 of 2,160 answers called the lab `stalled`.

## The list for 0.3

The checker wrote none of the features. The list had a table of rows "added since 0.2.0", two of which still said "not built". Every row now stands under its subject.

| Was | Is | Was | Is | Was | Is |
|---|---|---|---|---|---|
| NEW-1 | ACC-9 | NEW-9 | OPS-9 | NEW-17 | CLI-16 |
| NEW-2 | CLI-11 | NEW-10 | REM-11 | NEW-18 | UPG-13 |
| NEW-3 | CLI-12 | NEW-11 | FRE-4 | NEW-19 | CON-1 to CON-5 |
| NEW-4 | CLI-13 | NEW-12 | SAV-12 | NEW-20 | CLI-18 |
| NEW-5 | EXA-8, CLI-17 | NEW-13 | REM-12 | NEW-21 | CLI-19 |
| NEW-6 | RES-1, RES-3 | NEW-14 | SAV-13 | NEW-22 | PRO-1 |
| NEW-7 | ACC-10 | NEW-15 | CLI-14 | NEW-23 | OPS-11 |
| NEW-8 | OPS-8 | NEW-16 | CLI-15 | | |

We added rules where a fault could make a result wrong and nothing looked: sequences, the answers that `search` merges, a full memory, an expired token, a drained region, faults while the tree heals, and two versions under any episode.
Variants are plain searches to the mesh, so they got no episode. Nor did proxies, because loopback addresses are always reached directly.

### What the violations on c64056a8 were

This is from the seven runs' lists of violations. The records themselves were gone. We found no wrong rule, and changed none.

| Kind | Seeds | Verdict |
|---|---|---|
| 429 under a light load, after a fault | 122112, 122113 | The product: [F1240](bugs/F1240-busy-labs-get-no-surge.md) |
| A healthy lab `unproven` | All but 122104 | The product. On busy cores we saw it most in searches with `where` at labs of three, whose node waits for a peer only for half of the time |
| A late answer from a frozen gateway | 122101, 122113 | The product: [F31](bugs/F31-frozen-gateway-answers-late.md), which has no fix. So parts 1 and 3 will seldom exit with 0 |
| A deposit took over 10 s on `global` | 122105 | The product: [F1001](bugs/F1001-slow-deposits-and-behind-on-far-links.md). It came again on 137001, with no fault at the lab or the directory |
| A far lab `deadline` on `global` | 122105 | The product: [F1371](bugs/F1371-far-lab-misses-a-second-trip.md), which drills make frequent |
| A lab of three `stalled` in two requests for contexts, with one node paused and one crashing | 122113 | The product, in its wording. If they had `where`, the lab was rightly missing, but the documents call that `unproven` or `behind`. Not staged |
| `stalled` at 70 to 90% of the limit | 122101, 122102 | The product, on starved cores: the labs were slow and not silent. All had one node. It resembles F334, whose probe failed on the same build |
| 503, `overloaded` and `deadline` under a light load, and most batches partial after a recovery | 122101 to 122104 | The way they were run. The nodes had two cores, and the limit was set and not measured, so the load was not light. The two runs with ten cores had none of these. **Do not give `--rate` to a run whose timing is to count** |

### The first runs of the new rules

The first four ran on the code of c64056a8, and all at set rates. None had a wrong, stale, lost or revived result, and each caught all its planted breaches.

| Seed | Episodes | Cores | Answers | Whole runs | Violations, which all rest on timing |
|---|---|---|---|---|---|
| 137001 | `lost_region` and `storm`, with drills and the old rules | 8 quiet | 12,354 | | 56 of F1371, 1 of F1001 |
| 137002 | `full_memory`, `expiry` and `labs_only`, with drills | Busy | 8,587 | 32 | 30 of [F1370](bugs/F1370-look-up-after-calls-a-lab-late.md), which was new. 20 `unproven` |
| 137003 | `lost_region` and `drained_region` | 6 quiet | 12,118 | 50 | 9 of F1370, 1 of F1371 |
| 137004 | Part 4, with 34 nodes of the next version | Busy | 19,727 | 47 | 4 of F1370, 63 `deadline`, 86 `unproven`, 4 slow deposits |
| 137005 | Five, with TLS and drills, after the fix of F1370 | Busy | 18,985 | 57 | None |
| 137006 | `full_memory`, `expiry` and `surge`, with five replicas and 18 nodes of the next version | Busy | 18,338 | 40 | 1,057 of [F1373](bugs/F1373-more-memory-is-noticed-late.md), which was new. 20 like F1370, whose fix those 18 nodes lacked |
| 137006 | The same after both fixes, with one version | Busy | 18,300 | 40 | None |
