# Schedules of replacements that send the real request

## The problem

The simulation's curators chose a replacement's digest and link themselves, and asked the machine only to commit it. So its schedules never ran the code that recognises, compares and judges an upload, which is what the curators' API calls.

They now send that one request (`simulation/run_uploads.rs`), and the model learns the digest when the machine stages a file. They also undo replacements, which the old ones never did. A new plan makes disks fail just as the directory goes back.

## The cost

A schedule takes 15 ms of a busy core when it is optimised, and 18 ms in the dev profile. So a million take about four hours of one core. No function has over 7% of that. On a machine with five times more threads than cores, one took 38 ms in the dev profile. With the lab at `opt-level = 3` and mimalloc, 4,000 took 24 to 51 s on four threads of the same machine. We did not measure the two changes apart.

## What they found

| Schedules | Found |
|---|---|
| The first 60,000, before they sent that request | [W242](bugs/W242-abandoned-disks-revive-a-run.md), and two faults in the drafts of [W240's fix](only-a-whole-replacement-takes-over.md) |
| The next 30,000 | The second half of W242, and two causes of [W131](bugs/W131-rare-schedules-do-not-recover.md). The simulated operator also adopted copies that the curators' API asks about |
| The next 130,000 | [W243](bugs/W243-withdrawal-misses-a-keeping.md), [W244](bugs/W244-restoration-misses-a-peers-news.md), [W245](bugs/W245-full-disk-and-restore-lose-a-context.md), [W246](bugs/W246-reading-replaces-its-own-successor.md), and two more causes of W131 |
| The next 70,000 | Two runs that were doubled by an adoption (W246), and what is still open of W131 |
| The next 100,000 | The four cases of [W247](bugs/W247-rare-schedules-give-wrong-answers.md) |
| 20,000 at d25ff4a3, from seed 10,000,000 | Two stale contexts ([W332](bugs/W332-replacement-gets-a-stale-context.md)) |
| 20,000 just before W332's fix, from 11,000,000 | A file that stayed ([W334](bugs/W334-revival-outlasts-its-withdrawal.md)) |
| 32,000 at e30c0db0, from 12,000,000 | Two more of W334 |
| 12,000 during W334's fix, from 12,032,000 | Nothing |
| The usual seeds of the plan with notices | A node that was still checking a new era wrote no tip, blamed its disk, and gave a receipt. The lab's tips were then distrusted for good. It now waits for that check |

## The runs of 0.5.0

A build with `--release`, `target-cpu=native`, assertions and overflow checks takes 11 to 13 ms for a schedule, on an AMD EPYC of family 26. Chunks of 500 seeds went round the plans, of which there were eleven, and twelve from W487 on. No seed was used twice. Each row has all that ran on that code.

| Code | First seed | Schedules | Failed |
|---|---|---|---|
| 141b03b0 | 30,000,000 | 353,000 | [W480](bugs/W480-notice-outruns-a-replacement.md), [W481](bugs/W481-late-tip-needs-an-operator.md), [W483](bugs/W483-upload-is-numbered-unjudged.md), [W484](bugs/W484-lab-is-confirmed-before-its-loss.md) and [W485](bugs/W485-bare-number-of-a-false-record.md), once each |
| With their fixes | 31,000,000 | 22,000 | |
| With a stricter check of departures | 32,000,000 | 65,000 | 32,057,568: the model of the index lacked G18's fix |
| With that mended | 33,000,000 | 60,000 | [W488](bugs/W488-lost-retirement-doubles-a-run.md). 33,054,371: the simulated operator adopted what the API asks about |
| With the fixes of W487 and W488 | 34,000,000 | 19,000 | |
| With stricter checks of pins and links | 35,000,000 | 24,500 | |
| 9c1d1c9b | 36,000,000 | 96,500 | [W491](bugs/W491-withdrawal-leaves-its-predecessor.md) |
| With W489's fix | 37,000,000 | 68,000 | [W490](bugs/W490-failed-correction-hides-a-confirmed-one.md) |
| With those of W490 and W491 | 38,000,000 | 23,000 | |
| With the operator mended | 39,000,000 | 27,000 | [W492](bugs/W492-restoration-withdraws-without-publishing.md) |
| The same, on the frozen code | 40,000,000 | 27,000 | [W493](bugs/W493-record-travels-without-its-context.md) |
| With W492's fix | 41,000,000 | 11,000 | |
| 5e46a4e6 | 42,000,000 | 171,500 | [W494](bugs/W494-interrupted-withdrawal-passes-for-a-replacement.md) |
| e8c0a13a | 43,000,000 | 998,000 | **Eleven, below** |

Two bugs came from elsewhere. A probe found [W487](bugs/W487-marks-confuse-alike-digests.md), which no schedule could reach, since all their digests were hashes. [W489](bugs/W489-half-made-withdrawal-stays-searched.md) showed while an unrelated bug was planted, so read what a plant is caught by.

## The first million, at e8c0a13a

We traced each seed on the unchanged code, since most changes of the lab or of `search` give a seed another schedule. For the same reason each fix has a scene or a plan, which we saw fail without it, unless its page says otherwise.

| Seed | Plan | What it was |
|---|---|---|
| 43,077,691 | `begin_alike` | A withdrawn run came back in silence ([W495](bugs/W495-abandoned-disks-revive-a-run-in-silence.md)) |
| 43,694,931 | `no_scan_is_saved_again_unasked` | A file was adopted beside a copy of its scans ([W571](bugs/W571-restore-doubles-a-library.md), of which [W572](bugs/W572-library-is-adopted-beside-its-copy.md) is open). We had first taken it for an allowed adoption |
| 43,820,378 | `no_run_loses` | A deposit came back without its confirmed context ([W570](bugs/W570-context-goes-with-a-lost-record.md)) |
| 43,764,513 | `several_readings` | A fetch overwrote the recorded reading of a deposit that had no receipt ([W553](bugs/W551-keeping-erases-the-last-reading.md)) |
| 43,101,593 | `begin_alike` | A set-aside file outlasted its run's withdrawal (W554, on the same page). We had first taken it for an inherent limit |
| 43,074,429 | `no_confirmed_context` | A lab stayed out of the answers ([W496](bugs/W496-lab-stays-behind-a-lost-file.md)) |
| 43,018,114 | `labs_keep` | A node did not hear of a record (W497) |
| 43,632,058 | `no_confirmed_context` | A spare copy of a context stayed unreadable ([W498](bugs/W498-context-is-not-sealed-again.md)) |
| 43,908,723 | `several_readings` | The checker's. A node that was cut off had declared a dispute, which it ended by itself 1.9 s after the faults |
| 43,034,323 | `no_run_loses` | The simulated operator's. It took a half-done correction for a copy of a lost one, and did not give that again |
| 43,399,628 | `by_notices` | The checker's. The only upload with a receipt gave no context, and the receipt said so |

Those eight bugs are fixed, and [the three rules were replaced](changed-tests.md).

## Dense plans

Most of those followed several restores, so two new plans make such schedules common. One moves whole labs back and forth between their histories, and withdraws and revives one run in each. The other loses records beside their contexts.
In the runs below the first failed about once in 12,000 schedules, where all plans together had failed once in 90,000. Its first draft did not find W495 in 10,000, since it revived too little.

| Code | First seed | Schedules | Failed |
|---|---|---|---|
| W495's fix | 50,000,000 | 12,000 of that draft, and 12,000 of four other plans | [W551 and W552](bugs/W551-keeping-erases-the-last-reading.md), three in all |
| The lab of 5097b25a | 50,100,000 | 10,000 of the draft | One file that stayed, which we did not trace |
| With the fixes of W551 to W554 | 50,100,000 | 20,000 of the draft | The checker held the lab to a withdrawal that nothing knew of any more |
| The same | 50,200,000 | 20,000 of the plan | Two more faults of the checker |
| The same | 50,300,000 | 30,000 of the plan | A second case of W495, and W555 twice |
| The same | 50,400,000 | 30,000 of five other plans | |
| 38cc4bb7 | 51,000,000 | 177,000 of all fourteen | [W556](bugs/W556-another-reading-is-adopted.md) twice, a third case of W495, and two faults of the model |
| 801b0f0a | 52,000,000 | 73,500 of five | One fault of the checker |
| 116f2913 | 53,000,000 | 140,500 of all | |

The usual seeds found W550 and a second case of W551, when fixes gave them other schedules. A run for another change found W557 and W562. [W570's page](bugs/W570-context-goes-with-a-lost-record.md) and its neighbours have the runs of the second plan.

## The second million, at 14b2d6fc

1,001,000 schedules from seed 80,000,000 went round all fourteen plans, in about a quarter of an hour on 32 cores beside other work. **Twelve failed, so the aim of a million that lose, revive and double nothing is missed.** None revived a withdrawn run or doubled one, and each followed a restore.

| Seed | Plan | What it was | State |
|---|---|---|---|
| 80,169,845 | `no_run_loses` | **A run lost both its readings,** by a rule of W551's fix | [W558](bugs/W558-what-the-second-million-found.md), fixed |
| 80,356,694 | `earlier_release_wrote` | A lab was confirmed without a deposit that its nodes had | W559, fixed |
| 80,382,152, 80,621,188 and 80,232,810 | `outlast_their_records`, `by_notices` and `no_run_loses` | A deposit with no receipt was searched without its context. The third needs a torn rewrite of the ledger, which only the model has | W560, fixed |
| 80,406,497 | `gateways_cover` | A gateway covered a lab without a deposit that it had seen | W561, fixed. [W563](bugs/W563-gateway-trusts-the-longer-history.md) is open |
| 80,564,161 | `outlast_their_records` | A file that was sent again without a context lost its confirmed one | W573 |
| 80,466,445 | `outlast_their_records` | A deposit whose withdrawal was lost came back with a stale context | W574, on the same page |
| 80,550,082 and 80,669,298 | `outlast_their_records` | Damaged ledgers gave their receipts' numbers up to a machine that had been abandoned. The lab said so | W575, open |
| 80,486,389 | `abandoned_histories_come` | A replacement came back on abandoned disks without the corrections of its predecessor | W576, open |
| 80,250,380 | `by_notices` | A set-aside revival outlasted its run's withdrawal. The deposit that it names had lost its record and been erased | [An inherent limit](../docs/reference/inherent-limits.md#restores), which the checker lets pass only after a lost disk. We left that |

The rate is as it was, one in 83,000, with two harder plans that gave six of the twelve. The twelve older plans failed once in 143,000. Expect another million to find more.

56,000 more ran with the fixes of W558 to W562, from seed 82,000,000. Four failed, and all four fail at 14b2d6fc too. None is fixed.

| Seed | Plan | What it was |
|---|---|---|
| 82,030,541 | `several_readings` | A node listed a deposit as lost while its peer had the file ([W564](bugs/W564-deposit-is-briefly-called-lost.md), open) |
| 82,003,193 | `abandoned_histories_come` | Each of two histories had replaced the reading that the other kept, so the run had none. The lab reported a loss. That is [an inherent limit](../docs/reference/inherent-limits.md#restores), which the checker misses if both used the same digests |
| 82,046,231 | `outlast_their_records` | Receipts lost their numbers after damaged ledgers and old machines, and the lab reported a loss. It is [W575](bugs/W575-abandoned-machine-outranks-damaged-ledgers.md) |
| 82,050,236 | `no_confirmed_context` | A replacement on an old disk kept an inherited context that the checker held to be outdated. It is [W576](bugs/W576-returning-replacement-misses-a-correction.md) |

8,000 of `abandoned_histories_come` ran from seed 90,030,000, and 5,000 of two other plans. Two failed, and both fail at 14b2d6fc too. 90,030,221 erased a deposit with a receipt ([W577](bugs/W577-abandoned-disk-erases-a-revival.md), fixed). In 90,035,091 a lab stayed unconfirmed ([W578](bugs/W578-three-nodes-never-agree.md), open).

## The third million, at 70b5b047

That is the last change of the lab in 0.5.0. 1,015,000 schedules went round the fourteen plans: 317,000 from seed 90,100,000, 600,000 from 91,200,000, and 98,000 from 92,000,000. **Fourteen failed, and [are not traced](bugs/W651-failed-schedules-of-the-third-million.md).** Six are of the plan with abandoned histories.

Three millions in a row have had 11, 12 and 14 failures, although some twenty faults were mended between them and two harder plans were added. Nearly each fix added a mark or a rule. So mending them one by one does not converge, at least not soon.
We would next try to remove their common ground: a node whose disk is of a history that the lab has given up would bring files only, and no record, mark or context. We have not designed that.

This runs 100,000 of each plan:

```sh
SEEDS=50000000..50100000 THREADS=3 KEEP_GOING=1 cargo test -p spectramesh-lab --test simulation -- \
    they_do_so no_confirmed no_run_loses no_scan_is labs_keep gateways_cover
```

## The planted bugs

**At 70b5b047, all 90 bugs of `scripts/plant-bugs` were planted, and all were caught.** It ran as two halves side by side, uncut, in about 35 minutes beside other work. The five seeds above 1,000 that caught one pass without it.

Before that it had 89, and ran in parts. A plant in the lab takes 15 s on four cores, and one that needs the command takes many minutes. We cut each random run to its first 10,000 seeds, so a miss below might have been caught by the script's 300,000.

| Code | Plants | Result |
|---|---|---|
| 1b6982cc | The first ten, and three of the lab's | All caught |
| 1d9d6957 | The 57 of the lab and its readings | 53 caught, and **four missed** |
| Just after 9c1d1c9b | The nine of the bars | All caught |
| 5e46a4e6 | The four that were missed, and six for the new fixes | All caught |
| e8c0a13a | The one for W494, planted by hand | Caught |
| 5097b25a | The six that need the command or the lab's search jobs | All caught, each by its own evidence |
| d00791ec | A replacement that inherits only once, planted by hand since its line had changed | Caught, but only at seed 19,528, which passes without it |

Those six are a stale view, a gateway that believes a restored directory, a withdrawal that stays in the index, coverage after running out of time, and the two of hostile labs. They took 20 minutes on shared cores, of which the first build took half.

| Missed | What catches it now |
|---|---|
| Before 0.4.0: a lab that is confirmed after it has left | The checker forbids any restoration by a node that has left. Seed 18 fails |
| Before 0.4.0: a peer that has just started and stands in for the third node | A scene |
| A commit of a closed link | The checker looks at the link of each new record. Seed 2 fails |
| A node that answers a pin of other files | A scene. The checker also holds each answer to its pin's hash now, where any history of that length used to do |
| An outline of an earlier era | The same scene |
| A lab that names a retirement before it has indexed the replacement | A unit test |

"An epoch that no second node has" was counted as caught, but its seed failed by W489. Planted again at e8c0a13a, it passed every scene, and as many schedules as ran in 100 s. A scene catches it now: a failed correction from before a restore then outranks a confirmed one. So the rule is needed.

## What only real processes found

| Check | Found | Why no schedule had |
|---|---|---|
| The short promise check | [W333](bugs/W333-notice-hides-a-replaced-run.md) | The simulation had no notices. A new plan has, and fails at its twelfth seed without the fix |
| An upgrade from 0.4.0 with mishaps | [W335](bugs/W335-revived-run-makes-a-restored-lab-damaged.md) | Its operator accepted any loss. A loss that nobody can have caused now fails a schedule, and did at seed 457 |
| An upgrade from 0.4.0 with old records | A withdrawal got 403 at level 16, since a restoration carried a date (W342). Three alarms were the check's own | No schedule has level 16 |
| 24 random series of `deposit --replace`, `withdraw` and up to three restores, with old, damaged or missing ledgers, in labs of one to three nodes | No run was doubled, and none was lost or revived without the lab being `damaged` | |

## The excuses that are left

| The checker lets pass | Why |
|---|---|
| A run without a reading, after the lab has reported its replacement as lost | [Inherent](../docs/reference/inherent-limits.md#restores) |
| A set-aside file whose predecessor's record was lost with a disk | The same |
| An unnumbered revival, or a retired one, that came back on a disk after its run's withdrawal | The same, and [W495](bugs/W495-abandoned-disks-revive-a-run-in-silence.md). Neither is searched |
| Receipts beyond a replacement whose file is lost, if the tips went back too or the lab reports it | The same, as a loss that nobody saw |
| After a restore, a run that is searched again although a withdrawal had hidden it | That withdrawal was never confirmed. A confirmed one is checked |
