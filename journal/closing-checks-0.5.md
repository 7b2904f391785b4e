# The closing checks of 0.5.0

The checker of the first sections wrote none of the features. Its runs had five cores of a busy AMD EPYC, and so six labs where the check usually has twelve, unless a row says otherwise.

## What was checked against what

[The list of promises](../checks/promises/promises.md) was read against the brief, the contract, and the pages on promises, searching, copies, levels and upgrading. The other guides were not read again.
It already had replacements, sightings and unidentified spectra. The recorder had these gaps:

| Gap | What was done |
|---|---|
| No lab had a family of replicates | `--replicates` gives every lab some, and `.ci/rest` runs it |
| Its scorer had been compared with no other | A second one was written from the contract, and passes the contract's worked cases. Both give the same 8,148 hits for 560 queries |
| Python, the page and the `deposit` command met no faults | Three trials below, judged by the second scorer. They are not in the repository |
| No lab searched from its disk | A run with `memory_mb = 170` and `grow_onto_disk` |

Guesses that all researchers share were [taken out again](thresholds.md), so only each researcher's own were there to test. Nearly all the guessed batches of these runs were drills.

Two bugs were planted in 141b03b0, each for a short run with seed 8106.

| Planted bug | The usual data | `--replicates` |
|---|---|---|
| A bar also hides a hit of the same score | Caught, 202 times | Caught, 196 times |
| A family's bound on its rounding errors is four times too low | Missed, since it has no families | **Missed.** Families were opened, but at one lab this spoils only about one query in 1,000. The index's own test catches it |

## The promise check before the last changes

No run had a wrong, stale or revived hit, or lost a deposit.

| Run | Commit | Seed | Faults | Answers | Result |
|---|---|---|---|---|---|
| From the real 0.4.0 | 141b03b0 | 8104 | 34 | 13,033 | Passed. All 5,704 batches during it were good |
| The same, `--records` | 141b03b0 | 8103 | 36 | 26,994 | Passed. All 3,017 were good |
| The same, `--mishaps` | 141b03b0 | 8102 | 25 | 20,299 | **Failed,** by a fault of the check: it wanted a node of 0.4.0 to copy a log of format 4 |
| The same, with that scene replaced | 141b03b0 | 8102 | 26 | 9,575 | Passed |
| `--replicates`, nine labs on the `global` network and two cores | 141b03b0 | 8101 | 70 | 14,014 | Passed as a short check. The mesh was overloaded throughout, and one replica was unwell for 39 s after a restore |
| `--replicates` | 141b03b0 | 8105 | 50 | 8,276 | **No verdict.** It had no violation, but no answer in which one of its 73 breaches could be planted. Its look-ups now name peptides that labs hold |
| `--replicates`, three labs of 200,000 that search partly from the disk | e7bfbe6d | 8113 | 50 | 8,142 | **No verdict,** since that breach needs four labs. It had no violation but those of timing. With so little memory, most deposits got 503 |
| Part 1 | 141b03b0 | 8111 | 105 | 109,311 | **Failed.** The limit fell from 466 to 9 ([W500](bugs/W500-a-labs-work-grows-with-its-history.md)), and 1,092 violations of timing came with that. Another mesh answered at the port of `second_process`, whose own process had not yet logged a line |
| Part 2 | 54e0c3ea, with W500's partial cure | 8112 | 90 | 111,261 | **Failed.** The limit fell from 358 to 29, with 168 violations of timing. Another run shared its cores for five minutes |

In each upgrade, a lab with nodes of both releases gave 503 for some files that two of its nodes had just read, each by its own revision. A retry ends that. The check counts it among the verdicts that rest on timing, though it does not.

## What no new tester had tried, at 141b03b0

| Subject | Trial | Result |
|---|---|---|
| Large MGFs in pieces | 34 forms of a real library of 15 MB, each against the same bytes gzipped, which one reader parses. They had odd line ends, decoys, default charges, late faults and cuts | The same receipts, refusals and hits |
| Small files that overlap | 400 files in one command, at labs of one, two and three nodes, through 23 kills and pauses. One in six shared a scan with an earlier one | 1,003 deposits in the files' order, with no scan twice and no wrong hit |
| The command, Python and the page; hedges and compact replies | Real spectra with USIs at 16 labs on the `global` network, with deposits, withdrawals and 143 faults (seed 2) | 179,330 spectra, none wrong or stale. One of the page's eight runs did not end in 90 s. In a later such case, its gateway had gone while the script loaded |
| The same (seed 1) | 111 faults | **Void.** The trial had expected USIs of PXD000000, which a lab rightly keeps in |
| W260 | 60 rounded parts of a live deposit, of 1 to 10 scans, at its restarted peer | All refused |
| W203 | The scans go by a replacement, and the only node with their hashes is paused | 503, and then 409 at every node |
| W230, and the start with one read | A node misses a block, and then wakes or restarts alone. Twice a replica is paused or all restart | No hit in 1,194 searches |
| W293 | Grants with `--lift` that fail for a bad group, a bad name or a missing flag | The removals stand |
| W292 | Not tried anew | Only its probe |

## The promise check on the frozen code, and after the last fix

No run had a wrong, stale or revived hit, or lost a deposit, and each caught all the breaches that were planted in its record. The upgrades had `--strict`, and lower rates than the default, but for seed 8121 and the mishaps.
The other runs had `--deposits-per-s 2`, where the default is 5.

| Run | Commit | Seed | Faults | Answers | Result |
|---|---|---|---|---|---|
| From the real 0.4.0 | b96806ba | 8121 | 34 | 12,966 | Passed. All 5,530 batches during it were good |
| The same, `--mishaps` | b96806ba | 8122 | 26 | 7,740 | Passed |
| The same, `--records` | b96806ba | 8124 | 36 | 18,201 | Passed. All 2,511 were good |
| `--replicates` | b96806ba | 8123 | 88 | 9,127 | Passed |
| The command, Python and the page | b96806ba | 3 | 73 | | 80,270 spectra, none wrong. The page once lost its gateway while its script loaded, and then showed no error |
| Part 3 | b96806ba | 8133 | 126 | 227,815 | **Failed,** in one spell, which is traced below. Its limit held, from 1,024 to 890 |
| Part 5 | b96806ba | 8135 | 21 | 109,373 | **No verdict.** It had no violation, but the six labs grew by 16%, where 15% is allowed |
| From the real 0.4.0 | e8c0a13a | 8141 | 34 | 10,841 | Passed. All 3,966 were good |
| The same, `--mishaps` | e8c0a13a | 8142 | 26 | 11,116 | Passed, with 207 verdicts that rest on timing |
| The same, `--records` | e8c0a13a | 8144 | 36 | 36,505 | Passed, with 452 of those. All 3,019 were good |
| `--replicates` | e8c0a13a | 8143 | 86 | 11,042 | Passed, with 282 of those |
| `--short` | e8c0a13a | 8145 | 115 | 21,898 | Passed |

The runs of e8c0a13a shared their cores with each other and with other work. Their verdicts of timing were not traced further. Parts 4 and 6 are not among these runs.

**Part 3.** Two nodes of a lab of three could send and not hear, for 13 s. One of them took a change of policy, got it noted in the directory, and answered 202. The third node then knew that it lacked a change, and answered nobody for 7 s.
That is [W230](bugs/W230-node-without-peers-ignores-a-noted-block.md)'s fix at work, which the contract allows. The check's rule is older, and owes every lab that has one node without a fault. It has been replaced since.
In the same spell the lab was `stalled` twice as the fault began, and `overloaded` four times as it ended. Those six are real, and of the kind of K52.

## The first runs at the check's own size

A second checker, who had written none of the product, ran these as `.ci/rest` does: twelve labs, the default rates, and twelve cores of their own, eight of them for the nodes. The machine's other 20 cores were busy.
*Draft* is a build between 9eae33c0 and the fix of W500, with most of that fix.

| Run | Commit | Seed | Faults | Answers | Limit | Result |
|---|---|---|---|---|---|---|
| Part 6 | 5097b25a | 8206 | | | 1,024 to 291 | **Failed** by W500, by one replacement ([W600](bugs/W600-outrun-replacement-waits-for-its-own-file.md)), and by a fault of the check. It was stopped before its planted breaches. All nine episodes met their goals |
| Part 4 | 5097b25a | 8204 | 26 | 157,538 | 787 throughout | **Failed** by 58 slow or refused changes ([F1001](bugs/F1001-slow-deposits-and-behind-on-far-links.md) and W600), and one far lab that was `deadline`, like F1371 |
| Part 1 | Draft | 8211 | 110 | 440,928 | 1,730 to 1,504 | Passed, with 16 late answers of a frozen gateway (F31) |
| From the real 0.4.0, on eight cores | Draft | 8221 | 46 | 15,217 | | Passed, with 19 verdicts that rest on timing. 7,048 of 7,050 batches were good |
| Part 5 | Draft | 8215 | 21 | 225,669 | 2,249 to 1,956 | Passed. Twelve labs grew by 9%, so the 16% had come from running six |
| Part 2 | Draft | 8212 | 75 | 520,395 | 1,730 to 989 | **Failed** by one replacement (W600). Its first limit was measured while part 5 was being judged on its cores, and its last minutes shared them with other work |

**The check could not have passed at its own size.** After 470 s, twelve labs have retired over 10,000 deposits, and answers omit the longer lists, as the contract allows. The check had assumed that no run gets so far, and reported 26,297 wrong answers in part 6.
All of them lie after the first omission. That record has no lists, so its last 77 s stay unjudged. The clients now fetch the lists, and part 1 had 18,402 such answers, all exact.

**Part 6 needs no lighter load.** Its scenes were tried with `--mesh-cores 6 --deposits-per-s 1`, because five changes a second had filled four cores. On eight, with five changes, they hold, so `.ci/rest` keeps the default.

**The rule for W230** was [replaced](changed-tests.md#before-the-release-of-050), and tried in two small runs of 40 s with a staged scene, seeds 8230 and 8231. It excused 388 answers in the first.
Both runs failed by the staging: its change lacked `based_on` in the first, and in the second it was a second curator, which the rules for policies do not allow for. The first also had too few labs for one planted breach.

**`.ci/rest` took 69 minutes in a simulation of its scheduler,** and 57 once the first upgrade ran among the other jobs and every timed probe had its length. It then leaves no set of cores idle.

## `.ci/rest` at 14b2d6fc

It ran once, as one command, in 58 minutes on 32 cores. **It failed:** 761 of its 773 jobs gave their usual verdict. Builds and schedules ran beside it at the lowest priority, and shared its disk, so the machine was not idle.
No check had a wrong, stale or revived hit, or lost a deposit, and each caught all its planted breaches. Every violation rests on timing. The late answers of frozen gateways (F31) are left out here.

| Run | Seed | Faults | Answers | Limit | Result |
|---|---|---|---|---|---|
| Part 1 | 114255 | 112 | 299,098 | 1,331 to 1,157 | Passed |
| Part 2 | 558552 | 91 | 460,855 | 1,730 to 1,308 | **Failed** by 25 slow or refused deposits in one spell ([W601](bugs/W601-withdrawals-starve-an-upload.md)) |
| Part 3 | 974142 | 110 | 469,644 | 1,730 to 1,138 | **Failed** by two batches. A lab of three was `unproven` 2 s after the directory had its majority back. Its logs say nothing, and it looks like [K53](bugs/K52-healthy-labs-are-dropped.md) |
| Part 4 | 50154 | 18 | 170,532 | 1,024 to 774 | **Failed** by 193 slow or refused changes (F1001, W600 and W601), and 7 far labs that were `deadline`, like F1371. The median change was as quick as at 5097b25a |
| Part 5 | 256096 | 21 | 100,803 | 1,730 to 1,504 | Passed |
| Part 6 | 739352 | 22 | 253,867 | 1,331 to 1,157 | **Failed** by 58 slow or refused deposits, at the same moment as part 2 (W601). All nine episodes met their goals |
| `--replicates` | 208215 | 112 | 27,044 | | Passed as a short check, with 388 verdicts that rest on timing. They were not traced |
| From the real 0.4.0 | 376988 | 46 | 15,743 | | Passed, with 17 of those. All 7,186 batches during it were good |
| The same, `--mishaps` | 975946 | 26 | 7,722 | | Passed, with 22 |
| The same, `--records` | 421008 | 48 | 53,840 | | Passed, with 152. 13,403 of 13,513 were good, which is 99.2% where 99 are required |
| To the made-up level, `--mishaps` | 672429 | 25 | 6,999 | | Passed |

Eight probes and controls did not give their usual verdict. The controls had never run in this release.

| Job | What we found |
|---|---|
| `listing_deposits_stalls_lab`, not staged | **A regression since 5097b25a,** which is open as [W602](bugs/W602-mass-of-retirements-stalls-a-lab.md) |
| `far_labs_are_late_after_a_blackout`, failed | Labs were missing for 4.7, 4.7 and 5.1 s, where 5 are allowed and the fix had measured 3.3. [F340](bugs/F340-far-labs-late-after-a-blackout.md) is open again |
| `up_gives_up_on_a_lab_that_is_recording`, no verdict | It belongs to the open F741, and was ended at 400 s. It had taken 291 to 352 s. We did not trace that |
| The control of `busy_lab_refuses_a_replacement`, not staged | Plain deposits got no receipt, in the very seconds of W601's spell. It was not run again |
| The controls of W224, S7, Y1 and L32 | They had not followed a rule that changed on purpose. They are [mended](changed-tests.md#before-the-release-of-050), and each then passed its one run |

**The product changed after this run,** by the fixes of W558 to W562, W573, W574 and W577. The checker read them, and found no fault. The six parts and the timed probes have not run on them.

## The upgrade on the final code

That is the code of 60a2f866. The runs had twelve labs and their folders in memory, and shared their cores with CI.

| From the real 0.4.0 | Seed | Cores | Faults | Answers | Result |
|---|---|---|---|---|---|
| Plain | 8251 | 8 | 46 | 16,142 | Passed, with 24 verdicts that rest on timing. All 6,655 batches during it were good |
| `--mishaps` | 8252 | 8 | 26 | 7,840 | Passed, with 18 of those |
| `--records` | 8254 | 12 | 48 | 22,580 | Passed, with 26. All 6,909 were good |

Most of those verdicts are deposits that got 503, as described above for labs with nodes of both releases. We read only the first of each kind. Each run also had a lone lab that was `behind` 5 to 10 times, which we did not trace.

## The probes that CI leaves out, before that

They had run twice on crowded cores, without their controls.

| Pass | Commit | Cores | Result |
|---|---|---|---|
| The first, 219 runs | 141b03b0 | Four probes on four cores, beside builds | 14 did not give their usual verdict |
| The second, 223 runs | b96806ba | Two on four, beside simulations at the lowest priority | 4 did not |

| Probe | What we found |
|---|---|
| `half_done_replacements_are_upgraded` | A real bug, W487, which is fixed |
| `directory_restart_stops_a_lab_on_a_thin_line` | A real regression since 0.4.0, [S42](bugs/S42-directory-restart-stops-a-lab-on-a-thin-line.md), which has been fixed since |
| `new_leader_forgets_clean_stops` | It fails now and then, also on 0.4.0. [K92](bugs/K92-new-leader-forgets-clean-stops.md) has been fixed since |
| `old_mesh_is_upgraded`, `snapshot_stalls_directory_with_one_down`, `nodes_of_a_dropped_release_are_refused` | They had not followed a change, and are [mended](changed-tests.md#before-the-release-of-050) |
| Two probes of old data, and one run of `old_mesh_is_upgraded` | Their earlier binaries had not been built yet |
| `listing_deposits_stalls_lab` | Its control had a stall in the first pass, and again on cores of its own. It passed in the second |
| `congested_region_sets_everybodys_wait`, `woken_leaf_calls_idle_labs_overloaded` | They failed in the first pass, and passed alone and in the second |
| `gateway_short_of_cpu_collapses`, `far_labs_are_late_after_a_blackout` | They failed in both passes, and passed alone after each |
| `whole_runs_end_complete_beside_a_person`, `suspended_gateway_answers_late` | The first failed in the second pass, and the other was not staged there. Alone, they passed two and three times |

So a probe that is left out of CI rots within days, and hid two real faults here. Run them after each large change, crowded if need be: over nine in ten give their verdict even so.

## CI and installing

| Run of `.ci/run` | Result |
|---|---|
| 141b03b0, from a fresh clone, beside other builds | **Failed** in 1,032 s. A property test met a new case that it judged wrongly. K14's probe failed and S12's was not staged, and neither did so again in 96 and 12 repeats |
| b96806ba | **Failed** in 670 s, by three changes of that day: a circle of imports, a test's wrong path, and W485's new 428 in the first release's folder |
| bdbabc41, which has the final code, from a fresh clone and without real data | Passed in 851 s. 20 probes were left out aloud |

The command and the package were installed from CI's wheel and from a local git URL, and gave the same hits after the clone had been moved away. The README's demo ran in a clean clone.
Every flag and metric that 0.4.0 documents is still there. `switch-off-rules` did not run.

## The guides of 0.4.0, the audit and the wheel

All ran on crowded cores.

| Check | Commit | Result |
|---|---|---|
| 88 commands from 0.4.0's guides and API page, each at a mesh of 0.4.0 and at one of today | 5097b25a | Two exit codes differed. `policy block` of an unseen name exits with 3, as the changelog says. The other was the trial's fault: both meshes shared the state file of `follow`. A dozen steps failed on both releases, by the trial's inputs |
| The same with those inputs mended, and the calls of the Python package's README | b84cea7e | Only `policy block` differed. No key of JSON is gone, and tables have their new columns last. The printed list of `lab deposits` has `month` before `name`. The steps for Prometheus, TLS, tmpfs and dlib files were not run |
| Nine files of 0.4.0's Python tests, against today's package and command | 5097b25a | 119 passed, 2 were skipped and **3 failed**. Two deposit overlapping libraries, which needs the changelog's `--beside`. One patches a private method that this call no longer uses |
| `cargo deny`: bans, licences and sources | b84cea7e | Passed |
| `cargo deny`: advisories | | **It did not run,** since its database could not be reached |
| The audit of removals, 62 cases | 5cfbfb30 | **15 failed,** each only by "the directory is back". The check was out of date, and is [mended](changed-tests.md#before-the-release-of-050). It was mended during the run, so the last 26 cases had the first of its two changes. The 15 then passed, one of them only after the second. Nothing that was removed came back. The rest of the audit has not run |
| `scripts/build-wheels` for glibc 2.28, without link-time optimisation | fe27992d | It builds, and `.ci/wheel` passes. No system with that glibc has run it |
| S42's probe | 5097b25a, with a trace | **Failed** |
| The same | b84cea7e, 5cfbfb30 | Passed in all six runs |
| K92's probe | 5097b25a, 5cfbfb30 | Passed in all three runs of each. With stops 4 s sooner, it **failed** three times before the fix, and passed three times after it |
