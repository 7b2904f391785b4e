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
