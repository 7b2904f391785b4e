# Tests that the fixes changed

A test may be replaced only if it was wrong or bound to a format that has changed, and only by one as strict. These changes since 8bd944f were checked by someone who had not made them.
Others are judged under "Review" on [their bugs' pages](bugs).

| Test | Why it changed | Verdict |
|---|---|---|
| `lease.rs` (F75) | Its functions take the time since which the clocks were steady | As strict. The old cases pass the earliest time, so each refusal still has its old cause |
| `ledger_file.rs`, `search_log/mod.rs` | Reading can now fail | Stricter: the same values, and no error |
| `damage.rs` in `formats` | New cases | No old case changed |
| `summary.rs` in `client` | One more condition | Stricter |
| `a_long_ledger_arrives_whole` | It records 80 deposits singly and 1,040 in bulk | The same assertion, over more pages. It no longer meets the bound on a page, which `a_lab_that_reached_the_old_limit_goes_on` checks |
| `spectra_that_a_live_library_has_too_tie_no_file_to_a_withdrawn_one` (F612) | The lab's record now gives the library's 101 spectra, where it gave 0 | As strict, by a second person's reading. The old record was wrong: the file has 11 + 90 spectra, and no lab would list 0. The run has 101 too, so the last assertion still depends on its table and not on the count. The case of a count that differs has a new test |
| `cores_needed` | The figure now comes from the time spent searching | The same scene and figures. A second test tells the new formula from the old |
| D11's test of a gateway | The other region's route names another node | Stricter: five reasons instead of three, at two costs. A twin that must not be asked has its own test |
| The search simulation's routes | Each has its node's number | As strict. No seed, fault or check changed |
| The index's exactness, with `[1, 3]` for `[3, 1]` | A scope must now be in ascending order | **Something was lost:** it had shown that deposits retired out of order give no hits. The lab sorts them now, and `deposits_that_were_retired_out_of_order_give_no_hits` shows it there |
| The lab simulation's `note_ahead` | Two reasons in a reply became one | As strict. It does what the real gateway's `follow_up` does |
| C7's test of an overrun | The light request has one spectrum instead of 200 | The old one was wrong: 200 raised the job's allowance to about what the heavy request takes, so the machine's speed decided it. The assertions are the same |
| Two tests of a slow lab's silence | `suspect_at` became the end of `excused_silence` | The same values and bounds |
| Two entries of `switch-off-rules` | Their code was renamed or moved | The first is the same. The second also switches off the exception for empty batches, for which its test sends none |
| `plant-bugs`: the forgotten policy, the hint that is passed on | Their code moved | The same bugs. The hint's now lies in the list that a lab tells a gateway |
| `plant-bugs`: a node that stands in for a disk | The rule that it bent is gone | The new one plants the same mistake in labs of any size |
| Python's `conftest.py` | The mesh has a session of its own | The old one was wrong, since a stopped node could be woken. No check changed |
| `chaos`, `bench`, `audit` and `check` | An answer may omit a long list of retired deposits | As strict: any omission is a violation, so none can hide a missing entry. They cannot judge a run that retires over 10,000 |
| F30's two tests in `revoked_keys.rs` | They read the directory as a gateway in the 2 s after a restart, which is now refused | The first is stricter: it waits with a check-in, and a revoked gateway is a third thief. The second is as strict: it takes the highest revision of any replica, with the same limits. Each fails when its rule is switched off |
| `probes/member_wire.py` | A route has a node, and the member skips a hint | It only follows the protocol |
| `checks/probes/access/revoked_lab_rejoins.py` | An answer has an `era` | It ignores that one field while it sets the scene. Its verdict is the same |
| `probes/search_load.py` | It truncated a file that running nodes had mapped | The old one was wrong, since that killed them. No limit or timing changed |
| `witnesses.rs`: `labs_must_vouch` became `has_witness_elsewhere` (F114) | Witnesses on the gateway's own machine no longer suffice | The dropped assertion was wrong: it said that they do, which is the bug. The new test asserts the opposite of the same gateway, and the case with a witness elsewhere is still asserted |
| `members.rs`: `sole_machine` | The directory no longer says which machine it is on | Only that field's assertion is gone, with the field |
| `eras.rs`: the first page after a restore | The function moved to `ChangeFeed` | As strict. Each call still starts from the beginning, and no assertion changed |
| `lost_files.rs`, `lost_list.rs`, `cut_off_gateway.rs` (F94, F114, F115) | Steps moved into functions that new tests share | The same steps and assertions |
| `checks/probes/freshness/frozen_hub_rules_lab_out.py` | Its scene became a function of the machines | The same times, deposits and verdict |
| `a_deep_cut_does_not_let_the_whole_flood_in_at_once` (D3) | It required a release to take over 5 s | The old one contradicted the promise. The two new ones are tighter for 3 s, and bound a failed trial. What it guarded after that is given up on purpose, and [D3's page](bugs/D3-refusals-outlast-the-fault.md#review) has the cost |
| `a_slow_lab_may_be_silent_for_as_long_as_a_deposit_can_take_it` (D4) | It required an excuse of 10 to 30 s | The old one contradicted the 5 s of the promise. The new one has the same scene, and narrower bounds |
| `a_mesh_that_is_far_too_full_refuses_and_recovers_when_the_load_falls` | 5 s to recover instead of 10 | Stricter |
| `switch-off-rules`: the two entries for a slow lab's long silence | Their rule is gone | One entry bounds the excuse that is left. Both tests of it remain |
| `switch-off-rules`: a batch weighs by its work | It also replaced the left side of an assignment, so the script did not compile | It switches off the same rule where the work is noted, and its test fails without it |
| `an_aim_that_a_fault_has_lowered_begins_no_new_cut` | It passed without its rule | Stricter. The old case is kept whole, and a second fails without the rule |
| `a_load_under_which_the_queue_only_grew_does_not_pass_for_usual` | It passed without its rule, so its queue now grows for 16 s instead of 6 | The same assertion, on a ramp that is harder to tell from a usual load. The quick ramp is no longer checked |
| `switch-off-rules`: a flood is not hedged on suspicion | It names a new test instead of a simulation | Stricter: the new test has each condition alone. The simulation is unchanged |
| `a_ripple_does_not_put_off_the_trial` | One ripple in 3.5 s instead of two in 4 s | Half a second stricter for its rule. In a model of the rule, the old one still passes too, so it was not shown to be wrong. So the test now has both cases |
| `a_change_of_route_is_not_taken_for_load` | It settles for 8 s and watches for 7, instead of 9 and 6 | Stricter: the same run, of which one more second is judged |
| F105's four tests, now in `dated_titles.rs` (F210) | Two required a lone `a.5.5`, `a.5.5.`, `a.5.5.dta`, `a.11.11` or `a_2024.11.11.2` to be a scan | Those cases were wrong: each is as well a date, and the guess was the bug. Each form must still be a scan among other titles. Every other case is kept, and those that must not match now also require their error |
| `returning_node.rs` (F231) | New cases | No old case changed. The fixes of F196, F230, F232 and F261 only added tests too |

The planted bugs were compared by reading, and were not run. Of the switched-off rules, those of C6, D2 to D4, D8 and F100 were run.
The five rows before the last two were checked by reading, and not by running them.

These were checked later, by reading unless the verdict says otherwise:

| Test | Why it changed | Verdict |
|---|---|---|
| `witnesses.rs` (F140) | Its rule is gone | Obsolete. It let a clock confirm a view, which is the bug. Now no view counts without a later read, and the probes of A15 and F114 are unchanged and pass |
| `a_gateway_that_hears_no_other_clock_rules_no_lab_out` (F140) | It stops the directory too, and was renamed | The old one would forbid a sound answer, since the directory's word is now fresh. The assertion is the same, and a gateway that trusts its clock still fails it |
| `cut_off_gateway.rs`: the second tries (F220) | The gateway makes them itself | As strict. The same pins are asserted, and the test of many retirements now also requires all 600 in the answer. Two tests moved to `changing_pins.rs`. One had lost its check of a look-up's counts, which `a_look_up_keeps_the_counts_of_both_tries` now has |
| `a_lab_that_is_behind_is_asked_again_only_for_a_new_pin` (F250) | Its rule is gone | Obsolete. `held_requests.rs` requires the same outcome of the lab, which now waits for its pin |
| `an_as_of_search_has_as_long_as_any_other_to_hear_of_a_retirement` (F251) | It let a clock excuse a retirement | The old one was wrong. The new one is stricter, and requires the retirement in the answer |
| `lease.rs`, `clock_witness.rs` (F251) | The 4 s, the 8 s and the stopwatch are gone | Obsolete. The tests of how many peers count are kept, with rounds for times. A word from before the request now never counts, which `held_requests.rs` and `frozen_node.rs` require |
| `renumbering.rs` (F251) | Fresh pins excuse what the lab's clock did | As strict. It reaches the same check with the same cases and assertions |
| `new_link.rs`, `clock_slips.rs`, the simulations' labs (F251) | A new name, and the new fields | No assertion or seed changed. The lab simulation now holds requests, so its seeds give other schedules |
| `plant-bugs`: a stale view, and seven entries that moved | The view's age no longer decides who vouches | The new entry makes the same mistake where that is now decided, and the same checker must find it. It was not run |
| `probes/member_wire.py` | A request has a fourth flag | It only follows the protocol. That flag is now `has_fresh_pins` |
| `checks/probes/floods/one_wide_search_locks_researcher_out.py` (D12) | Its crowd sends 1.9 times what the labs can take, instead of 47 batches a second | The old one no longer overloaded the mesh, and so gave no verdict. The new one is as strict: at 8bd944f it sends 46 a second, and was run again and fails. The times and the verdict are unchanged |
| `the_corrected_reading_is_deposited_once_the_old_one_is_withdrawn` (F310) | It required the plain command to publish a withdrawn file again | Stricter. It requires a refusal first, and keeps every old assertion for the command with `--replace-withdrawn` |
| `federation.rs` (F207) | It can keep a fixed number of batches in flight | No older test sets that, and their draws are the same |
| `switch-off-rules` (F205, F207) | Rules moved, or are new | The moved ones switch off the same code. **Something was lost:** "a long queue is not hedged" now names the rule for held work, so `has_queue` in `shedding.rs` has no entry. None was run |
| Two new tests of F207: how busy a link is kept | Their bounds went from 90 to 67% and from 80 to 50%, after they had failed and before they were committed | **Looser.** The first bounds were guesses that no promise backs, and the idle time is given as [a cost](bugs/F207-identify-loses-a-slow-lab.md#cost). Their bounds on the queue stand |
| `recovery.rs` (F205) | One test no longer expects to fail, and a loop moved into a function | Stricter. The loop has the same stops and rates |
| `a_cut_among_heavy_researchers_is_not_lifted_merely_for_being_calm` | It watches 3 s longer | Stricter. The old assertion is kept |

These were checked last, by reading. None of them was run:

| Test | Why it changed | Verdict |
|---|---|---|
| `test_late_answers.py` (D5) | A proxy cuts the answer, where a gateway was stopped while it wrote. The socket now takes all 1.4 MB at once | As strict for the three clients. **Something was lost:** it also showed that a real gateway does not finish a long answer late. The next row's test shows that for the HTTP server, but no test in CI would fail if the gateway gave it too late a `cut_at`, or none. `an_answer_is_neither_begun_nor_finished_after_its_deadline` has since been added for that |
| `a_long_response_is_cut_short_rather_than_finished_late`, now `a_response_that_no_socket_holds_is_cut_short_rather_than_finished_late` (D5) | The write needs a real socket, which holds the old megabyte | As strict. It has the same two cases with a length that no socket holds, and the whole answer must have its exact length |
| Three tests of restores, from `disks.rs` to `old_deposits.rs` (F69, F145) | A deposit is now restored by the rules that first read it | Two moved with their assertions, among them the only one that 8bd944f had. The third required a warning that the peptides may differ, and is obsolete. Its successor requires the same peptides. Its case of an MSP site's count is checked only in the reader now, in `original_rules.rs` |
| The lab simulation's checker: `copies` | A removal is confirmed only once a second node has it | Stricter. A lab of two needs two disks instead of one, and labs of one and three need what they did. The old case of a stopped peer is now a refusal, which must still be on one disk and must still hold. Curators also list deposits now, so the seeds give other schedules |
| `a_burst_with_a_long_deadline_waits_behind_its_own_first_batches_and_nobody_else_does` (F221) | Its turns last an hour, since real ones end after a second (F332) | As strict. Without the hour, its last step would pass even if a dropped turn gave no room back. That a turn lasts as long as its batch is given up on purpose, and two new tests say when it ends |
| `renumbering.rs` (F320) | Its helper was split, to be shared with a new test | The same view, request and assertions |
| The search simulation's `records.rs` | Four functions moved there | Only the visibility of one changed |
| `checks/probes/upgrades/unrecorded_old_upload_is_duplicated.py` (F312) | `SEQ` now comes first in its upload | The old one was wrong: `write_entry` of 8bd944f puts it first, so no fix could have known the old bytes. The scene, times and verdict are the same |
| The tests of F312's fix, and the probe of F405 | They went when that fix was undone | Obsolete. They tested only the fix, and F312 is open again with its probe |
| `a_lab_that_the_directory_has_forgotten_keeps_its_id_to_itself` (F370) | It required the next free id, which was the bug | As strict for what it names. The forgotten lab keeps its id, and the other does not get it, even if its name would draw it |
| `folders_of_the_fifth_format_recover_together_and_admit_a_replica` (F370) | Its client is `lab-0000` instead of `lab-0` | The old one was wrong: the folder's lab is `lab-0000`, and acting under another lab's id is now refused. The steps and assertions are the same |
| `another_format_is_named_and_left_alone` (F353) | Format 9 now exists | The same. It still takes the first format that is unknown |
| `sealing_tests.rs` (F353), and the server of `http/tests.rs` (F380) | Their helpers end a search as a replica does, and can stop the server | No old assertion changed, and no old test stops the server |
| The lab simulation's harness (F350, F353) | A check-in counts retirements, and a second test has backups with uncommitted tails | The first test has no tails, and keeps its seeds, faults and tallies |
| The lab simulation's `DropUnpublished` (F353) | A lab may now have the directory drop its unpublished records | **Looser in one corner,** in both tests. The checker looks for lost promises after a drop, as after a restore. So a receipt is excused if the lab has lost a disk, its disks no longer vouch for the number, and the directory had it only unpublished. Before, that record had to keep it, and nothing asks now whether the drop was right. A lab that lost no disk is excused nothing. The excuse has since been limited to schedules that restored a tail, so the older test is as strict as it was, and passes 60,000 seeds |
| The search simulation's labs and mesh (F234), and `federation.rs` (F333) | Replies are made as a real lab's are, and batches may have fixed sizes | No older test extends a pin or fixes a size, so their replies and draws are the same |
| `switch-off-rules`: the budget for hedges (F382) | Its line changed | It switches off the same budget, and names the same test |
| `check`: an early `deadline`, and SIGTERM beside another fault | Both had been excused | Stricter. All that was a breach still is, and two more are planted. Beside another fault it still excuses a client that gave up or was in its handshake |
| `up`, when it resumes (F374) | It does not wait for revoked nodes | A new mesh waits for all, as before, and a resumed one for every node that is still a member |
| `checks/run --check` | One more condition | Stricter |
| `a_new_run_that_lay_beside_an_old_one_is_deposited_under_its_own_name` (F461) | It waits for the lab's refusal of `qc.mgf` before it stops `lab watch` | As strict for F461: the files and the assertion are the same. **But the old one was not wrong.** It failed 18 of 48 times under load because it cut that upload short, and the run was then left for good, which was the bug F530. That is fixed, and `uploads_without_an_answer_are_settled_although_their_runs_have_other_tables_now` stages that case every time, with the new name too. With the fix, the old test passed 24 of 24 times under load |
| The tests of `watch/state.rs` (F480) | They moved to `watch/state/tests.rs` | The same. Compared without their blanks, all four differ only in one line break, and a fifth is new |
| `checks/probes/floods/one_wide_search_locks_researcher_out.py` (D12), again | It leaves the mesh one leaf. The limit on the links is for each connection, so the labs took 25 batches a second through one leaf and about 45 through both. If that changed after the measurement, nothing was refused and there was no verdict | The old one was wrong: in six runs it measured from 22 to 46 batches a second for the same labs, and once gave no verdict. The new one is as strict, and measured 24 to 26. Its overload, times and verdict are unchanged, and the rule that it tests is the gateway's, for which the second leaf does not matter. Run again, it failed in three runs of three at 8bd944f, and passed in three of three with the fix |
| `other_peaks_and_precursors_show_another_run_without_scan_numbers`, `the_same_scans_or_values_or_order_are_each_a_sign_of_one_run` (F585) | They tested the fix of F481, and went when it was undone | Obsolete. One assertion of the first required what revived a withdrawn run, and the second tested a function that is gone. The other assertion is kept in F585's test, with two more copies that must stay one run. F481's probe is unchanged. It was run, and fails again as expected |
| `checks/probes/kits/watch_story.py`, `checks/probes/watch/watch_revives_run_that_it_did_not_read.py` (F480) | A new function, and a comment | The same stories, times and verdicts |
| `run_names.rs` (F460, F463) | Its helper takes a path instead of a string | As strict. No old case or assertion has changed since the file was made, and the other fixes only added tests |
| `checks/probes/watch/first_state_file_lets_a_copy_through.py` (F497) | It writes a state file of version 1, where the bug was first shown with the old binary | As strict, and unchanged since it was added. It was run, and fails before the fix and passes with it. With a state file that 8bd944f itself wrote, the copy is left too |
| `checks/probes/removals/retirement_misses_a_cut_off_lab.py`, F395's first probe | It now belongs to F450, and F395 has a probe that also cuts off the aggregators | Stricter. The old probe is unchanged, and must now pass. It was run, and fails at 8bd944f and passes with the fix. The new one has the same times and verdict, and fails as expected |
| `an_answer_is_neither_begun_nor_finished_after_its_deadline` (D5) | It was added for what `test_late_answers.py` had lost | It fails if `reply_by` gives no `cut_at`, or one that is not before the deadline, which was the gap. **Still a little looser** than the old test, which had a real gateway: it would pass if an endpoint did not call `reply_by`. All three do |
| The lab simulation's excuse after `DropUnpublished` (F353) | It applies only once a tail has been restored | The older test is as strict as before F353, since it plans no tail and so never reaches the excuse. In the tests with tails it still covers every later drop at any lab that has lost a disk, and not only the drop that the tail caused. The 60,000 seeds were not run again |

These were checked later, by reading:

| Test | Why it changed | Verdict |
|---|---|---|
| `retirements_by_the_leaf.rs` | It went with the first fix of F450, whose messages it tested | Obsolete, and each half of what it showed is still tested. The lab's `notices.rs` shows which retirements a node insists on, and that a hint is none of them and hides none. `cut_off_gateway.rs` shows that a lab names those and is then covered, and the lab simulation forges hints. The directory's `notices.rs` shows that no gateway can sign one. A word of another era now counts, on purpose. **Something was lost:** none of these takes a notice all the way to a reply. The probes of F450 and F485 do, and were run and pass |
| `an_aggregator_hears_once_of_the_administrators_retirement_at_a_confirmed_lab` | It went with the same fix | Stricter. Its successor in the directory's `notices.rs` keeps all three assertions, and adds gateways, labs, records in a volume and a new era |
| `a_lab_whose_long_frame_keeps_coming_is_not_stalled`, `a_lab_would_get_past_two_frozen_replicas_within_ten_seconds` (F450) | A function that each calls takes a board for notices | The same steps, times and assertions |
| `probes/member_wire.py` | A route has one more byte, a request a fifth flag, and a reply one more list | It only follows the protocol. Both probes that use its lab were run, and pass. That lab cannot read a notice, and is sent none unless the administrator retires one of its deposits |
| The helper `admin` in `custody/removals.rs` (F542) | It returns what the command printed | The same command, retries and condition for success |
| Ten entries of `switch-off-rules` | In a full run, the test that each named passed without its rule | Three name another old test, and seven a new one. Each was seen to fail without its rule, and no old test changed. "A cut ends" no longer also switches off the rule for an idle node. `has_queue` in `shedding.rs` has an entry again, with a new test. Not checked by a second person |
| `checks/probes/access/forgotten_lab_cannot_be_revoked.py` (F546), against its tester's original | If the refusal names `--forgotten`, it repeats the command with that flag | **Looser in that one step.** The scene, times and verdict are the same. Both were run: the original still fails with the fix, since plain `revoke-lab` is still refused. The new one fails before the fix and passes with it. The step is sound, since nothing tells a forgotten lab from a misspelt name, and the tester's report had itself proposed asking first. But "repeating the command works" now holds only with the flag |

## Identification, and readers of libraries

| Test | Why it changed | Verdict |
|---|---|---|
| `a_decoy_keeps_complementary_ions_complementary` (F730) | The decoy's precursor is 609.3424 with the new shift | As strict. Only the constant changed, by the new shift at charge 2 |
| `a_rival_in_an_old_deposit_counts_until_it_is_withdrawn` (F731) | It demanded a match of LVNELETFAK for a spectrum with every ion of LVNELTEFAK, which is now a `variant`. Its query lacks the two ions that tell them apart. The steps and assertions are the same | As strict. The rival still blocks the match, and its withdrawal still frees it |
| `checks/probes/clients/omitted_lists_keep_clients_right.py` (F731) | It needs a false entry that `follow` believes. The ions now contradict LVNELTFEAK, so the entry is LVGGELTEFAK, which has the same mass and all the same ions. Nothing else changed | As strict. Only the false label changed |
| `no_modification_is_lost` (F733) | It demanded `MOD:00000`, which the standard forbids. `each_modification_is_written_once_and_by_a_term_that_names_it` has its other cases, and ten more | As strict. Its one dropped case is now asserted to be `null` |
| `test_mztab_and_the_report_hold_the_same_counts` (F733) | The mzTab has as many rows as are identified, and no longer as many as are confident | As strict: still an exact count. A new test has a run in which the two counts differ |
| `mztab_names_a_spectrum_as_the_format_of_its_run_does`, `checks/probes/clients/mztab_names_wrong_scan_of_mzxml.py` (F733) | They pass `--fdr 0.5`, so that their few matches are identified and reach the mzTab. The assertions are the same | As strict. The same references must be in both files |

## Names that only 0.1 had

| Test | Why it changed | Verdict |
|---|---|---|
| `every_setting_of_an_earlier_release_loads_and_a_misspelt_one_does_not` | Those settings are gone. `a_setting_loads_and_an_unknown_one_is_named` replaces it | Obsolete in its old names. The rest is as strict: a known key loads, and an unknown one is named |
| `a_setting_that_cannot_work_is_refused_at_the_start` | It lost the case `nap_ms`, whose twin `wake_interval_ms` stays | As strict for the three settings that exist |
| `custody/{depositing,withdrawing}.rs`, `federation/outage.rs`, `operating/files.rs`, `test_commands.py`, `checks/probes/watch/watch_brings_withdrawn_run_back.py` | They use today's names of three commands and a metric | The same steps and assertions |
| `a_file_cut_or_damaged_anywhere_knows_less_and_nothing_false` (F561) | It removes the new mark of the departure before it damages the ledger, so that it still tests the ledger alone | As strict. No assertion changed, and the mark has two tests of its own |

## The watcher asks, and removals by digest

| Old | New | Why | Verdict |
|---|---|---|---|
| `a_withdrawal_that_is_repeated_by_digest_spares_the_deposit_that_has_got_its_number` | The same name | A short digest that names nothing must now fail, where it had to succeed (F593). All else is unchanged | Checked twice. As strict. The new deposit is still spared, and the failure is in the changelog |
| `withdraw_does_not_pass_over_a_digest_that_a_silent_node_may_hold`, `…_that_may_be_on_its_way_in` | The same names | Where the command had to succeed, it must now fail and say that the digest names nothing (F593). It must not say so while a deposit may still appear | Checked twice. As strict. They tell the two failures apart by their words, and any success fails them |
| `chaos`, `checks/promises/faults.py`, `checks/audit/faults.py`, and the audit's `number_given_again_behind_a_blind_gateway` | The same | Their withdrawals and retirements give the digest, which a renumbered lab requires | Checked twice. As strict. `chaos` and all 62 cases of `checks/audit/removals` were run, with no violation. `chaos` and the check no longer remove by a bare number in these places |
| In `operating/watched_folder.rs`: `a_copy_in_another_format_is_known_under_a_new_name`, `a_renamed_run_is_known_when_another_format_is_put_beside_it`, `a_renamed_run_that_waited_alone_is_known_in_the_format_that_replaces_it`, `a_run_is_left_if_its_withdrawal_was_repeated_at_a_lab_that_has_forgotten_it`; and `watch_never_brings_a_withdrawn_run_back` | The same names | After a withdrawal the new file is held too. Each now demands the exact list of held files, approves only the new one, and ends with the same deposits | Checked: looser, since after a withdrawal even an unknown copy is held. Those with a live and a withdrawn run now also demand that the questions name both deposits (F820) |
| `a_new_run_that_waited_under_an_old_name_is_deposited_under_its_own`, `a_new_run_that_lay_beside_an_old_one_is_deposited_under_its_own_name`, `a_new_file_is_deposited_under_the_name_of_a_run_whose_table_is_gone` | The same names | The run with the old name is held, and is saved once it is approved. The other files must pass unasked | Checked by reading: as strict |
| `a_run_is_deposited_once_whichever_of_its_tables_remain`, `a_run_that_an_earlier_release_read_otherwise_is_neither_repeated_nor_revived` | The same names | The repeat is held, where it was left or got its old receipt. The deposits are the same | Checked by reading: as strict |
| `a_copy_that_never_lay_beside_its_run_is_known_by_its_peaks` | `a_copy_that_never_lay_beside_its_run_is_held_after_a_withdrawal` | Peaks are no longer compared. The replicate is approved, and the deposits are the same | Checked: looser, since after a withdrawal even an unknown copy is held. Those with a live and a withdrawn run now also demand that the questions name both deposits (F820) |
| `a_run_that_the_lab_has_forgotten_is_left_since_it_may_have_been_withdrawn` | `…_is_held_since_…` | Likewise | Checked by reading: as strict |
| `uploads_without_an_answer_are_settled_although_their_runs_have_other_tables_now` | `runs_that_came_in_an_outage_are_deposited_once_although_they_have_other_tables_now` | Nothing is sent to a lab that is down, so the run gets its better table: 4 spectra, and not 2. Real unanswered uploads are in `rule/tests.rs` and the probes of F593 | Checked by reading: sound. An unanswered upload whose table has changed is now staged only in `rule/tests.rs` |
| The unit tests of `fingerprint.rs`, `precursors.rs`, `copies.rs`, `source.rs` and `state/tests.rs` | `rule/tests.rs`, `marks.rs` | They went with their code. The scenes of an older state file, of version 1 and of an unanswered upload are kept | Checked: nothing took the place of the fingerprint, which was F820. It is back, with its tests |
| `checks/probes/kits/watch_story.py` and its eight probes | The same | Each story has a lab of its own, or one story's withdrawal would hold the others' files and hide a double. Those of F461, F481 and F501 approve the new run, as do their controls where it has an old name or the same peptides. F500's has one more story, with a live run | Checked by reading: as strict. They pass with the check of ions |
| The probes of F364, F431, F570, F571, F605, F610, F611 and B4 | The same | They approve the files that are new, and then demand what they did. The controls of F431 and F570 must pass unasked | **Looser, by the new design.** They demanded that the new file is deposited unasked, and now demand it only once it is approved. In those of F571, F605, F610 and F611 the controls are approved too, so a watcher that held every file would pass them. Nothing may be lost, as before. The first check had called them as strict. They pass with the check of ions |
| The probes of F362, F612, F645, and `watch_revives_run_through_lagging_node` | The same | They approve the files that set the scene, and never the one under test | Checked by reading: as strict. They pass with the check of ions |
| The probes of F360, F430, F496 and F497 | The same | They wait for "is held". F496's two runs have different names, and F497's makes its old state from the new one's links | Checked by reading: as strict. They pass with the check of ions |
| `watch_revives_a_run_withdrawn_by_a_short_digest` | The same | It also demands that the command fails, and that the run is held | Checked by reading: as strict. They pass with the check of ions |
| The audit's `withdrawal_that_names_a_forgotten_digest` | The same name | It also demands that a number alone neither withdraws nor retires | Checked twice. Stricter. It was run, and passes |
| `a_library_that_has_grown_is_deposited_under_its_new_name` | The same name | The grown library repeats three live spectra, so it is held, and is saved whole once it is approved. It had passed unasked only because it has a single peptide; with six or more it was held already (F611) | Checked by reading: as strict for the data. The same files end as the same three deposits, and the exact list of held files is demanded. It no longer demands that nobody is asked, which is the new design |
| `watch_does_not_look_for_withdrawals_in_the_old_list_of_a_node_that_is_cut_off` | The same name | The changed file is held, where it was left. The question must name the deposit as withdrawn, which only the confirmed list shows, and the lab must get nothing | Checked by reading: as strict. With the old list, the question would name deposit 1 without WITHDRAWN, and the test would fail |

## Names, policies and `status`

| Old | New | Why | Checked |
|---|---|---|---|
| `a_token_works_until_it_is_replaced_or_revoked`, `removals_of_researchers_whom_the_directory_has_forgotten_outlast_a_restore`, `checks/probes/access/backup_revives_a_token_revoked_on_empty_disks.py`, `checks/promises/intruders.py`, `checks/audit/` | The same | A second token for a name needs `--replace` | As strict. Only the flag is new, and the first also demands the refusal without it |
| `checks/probes/upgrades/old_names_forbid_a_new_block.py`, `checks/promises/curators.py`, `checks/audit/control.py`, `checks/audit/upkeep.py`, the testbed's `change_policy` | The same | They read the version first, and send it as `based_on`. Plain blocks of the last four go as before | As strict. A version that cannot be read counts as the change's own failure |
| `replies` in `checks/promises/lab_rules.py` | The same | It allows 412 for a change that is no block, after an unconfirmed change of the same entry. That answer exists only with `based_on` | **It was looser:** any change without a 200 excused every later 412 of its entry. It is replaced, in the next row |
| `replies` in `checks/promises/lab_rules.py`, and `permissions` in `checks/promises/history.py` | The same | 412 needs an earlier change that is stricter and unconfirmed, and that is at most 5 s old unless the lab has had a fault in those 5 s. A change that got 412 must have no effect | Checked by reading and with seven made-up records: sound, and `permissions` is stricter than it was. Its order of strictness is the lab's own, and no block may get 412. During a fault at the lab, an unconfirmed change of any age still excuses a 412 |
| `only_a_change_that_could_allow_somebody_more_loosens` | The same | Removing trust has moved to the changes that loosen nothing (F812). Removing a `standard` entry takes its place | Checked: as strict. On a running mesh, a removal without a version got 200 for a trusted entry, and 428 for a standard or a blocked one. The test no longer removes a group's entry that is not trusted, but groups and researchers share the rule |
| `a_change_that_was_held_up_loosens_nothing_that_came_meanwhile` | The same | It keeps the version itself, since the node no longer finds one by its time | As strict. The same changes and refusals |
| `the_complaint_of_a_silent_node_counts_only_if_its_whole_lab_is_silent` | The same | A lab's trouble now also says where it is missing | As strict. Each text is compared whole |
| The probes `only_another_gateway_hears_of_a_retirement`, `retirement_finds_its_way_to_a_cut_off_lab`, `retirement_misses_a_cut_off_lab`, `retirement_reaches_no_node`, `expired_view_is_complete_as_a_cut_heals`, `lab_is_behind_once_the_told_node_dies` and `lab_that_was_told_of_a_retirement_still_gives_hits` | The same | Where a gateway and a node of the lab are both cut off, `admin retire` must exit with 3, and not 0. The hits must stop as before | As strict. Each demands one exit code, and the hits are judged as before |
| `retire` in `checks/promises/faults.py` | The same | A retirement that exits with 3 counts as done too, so its hits must stop as before | As strict. The same retirements are held to the promise as before |
| `the_administrator_waits_until_every_gateway_or_the_lab_has_the_notice` | The same | It follows the call's new argument, and also checks the outcome | Stricter |

## The web page

| Test | Why it changed | Verdict |
|---|---|---|
| `test_a_wrong_token_and_a_truncated_file_are_explained` | A cut file is now an error and is not searched, so a whole file follows to show the token's error | As strict. Both messages are still required |
| `test_a_run_across_a_restore_is_uneven_though_the_counts_are_the_same` | `isUneven` became a field of `RunCoverage`. The same answers and verdicts | As strict |
| `test_the_page_reads_past_a_long_index_to_the_checksum` | Its long tail is a comment, since other text after the root is now an error, as in the command | As strict. The tail is as long, and the wrong checksum must still be found |
| `test_the_page_reads_every_mzml_of_a_concatenated_file` | It keeps its cases, and adds indexed files and 12 more cuts | Stricter |
| `test_the_page_and_its_table_show_partial_and_uneven_coverage` | The same columns are now behind the second download | As strict. Only the button changed |
| `test_the_page_draws_only_confident_matches_and_downloads_the_same_table` | It clicks for the isotope errors of `identify`. The download ignores the filter, so it compares every row and column as text, and checks the order in the list | Stricter for the table. **It was looser for the list,** whose first 50 items would be the same without the filter. It now compares the whole list |
| The same test's list | It scrolls to the end, and compares the count and every title, where it compared the first 50 | Checked by reading: stricter, and as strict as 0.2.0's download of the filtered list. A filter that let a weak match through now changes the count |

## Wire versions

| Test | Why it changed | Verdict |
|---|---|---|
| `another_wire_version_is_named`, `any_greeting_is_parsed_or_refused` | The parser is given the rule for versions | As strict. The same bytes give the same error |

## Corrected readers

The original readers are gone, and a file that is now read otherwise no longer restores its number ([the design](corrected-readers.md)).

| Old | New, and why | Verdict |
|---|---|---|
| `formats/original_rules.rs`, all 15 tests | `doubtful_readings.rs`. The same files, and the same expected values for today's readers. The original readers' column is gone, and the names say what is right | Checked against the difference: every file and every expected value of today's readers is kept. Its tables now go without the checks of ions and masses, which their made-up peaks need |
| `formats/decoys.rs`, `run_names.rs`, `table_rows.rs`, `blib.rs` | The same, less what they asserted of the original readers | Checked for this change: only the original readers' values are gone |
| `the_corrected_rules_read_a_library_as_they_first_did` (F607, expected to fail) | `formats/revision.rs`, and the two tests that F607's page names | Checked by reading: it demanded the old design. A file with another count or other entries must now get 409 |
| `a_misspelt_residue_is_forgiven_where_its_place_and_the_precursor_agree` | It loses its last line, which asked for the refusal of 0.1 | Checked by reading: that line pinned only the original reader |
| `listed_modifications_find_their_sites` | The three faulty lists are read with the check of masses, as users' files are, and each must name its own misfit | Checked by reading: stricter |
| `each_deposit_is_restored_by_its_own_rules_even_after_the_directory_was` (F69) | `a_number_keeps_its_entries_even_after_the_directory_was_restored`. The same scene. The old file is refused and then replaced, and the new one is restored | Checked and run: as strict. It adds a misreading with the same count |
| `a_damaged_file_that_was_once_taken_can_still_be_restored`, `a_deposit_that_would_now_be_refused_can_still_be_restored` | `a_deposit_whose_file_is_now_refused_is_kept_and_is_restored_from_a_backup`. The same three faults. The file confirms its deposit, does not restore it, and a backup does | Checked and run: as strict. Raw zero bytes in its source are now escapes |
| `the_same_command_adds_nothing_and_restores_what_is_lost` (F196) | `a_run_of_an_earlier_release_is_doubled_or_replaced_only_when_that_is_asked_for`, `a_lost_run_of_an_earlier_release_is_restored_by_its_old_bytes_or_replaced` and `a_conversion_that_has_not_changed_confirms_and_restores_its_old_deposit` | Checked and run: as strict. Nothing is doubled, and each run is saved once the question is answered |
| `the_corrected_reading_is_deposited_once_the_old_one_is_withdrawn` (F310) | `a_withdrawn_run_of_an_earlier_release_comes_back_only_by_its_number` | Checked and run: stricter, since the replacement cannot be revived either |
| `a_file_that_was_deposited_in_both_readings_restores_both` | The lost run's test above, in which each deposit is mended by itself. No command makes two readings any more | Checked by reading: nearly as strict. No test has one run in two lost readings, but each is known by its own digest |
| `lab/tests/lab/two_readings.rs` (F145, F195) | The two readings differ only in their entries' digest, which is the harder case. The assertions are the same | Checked by reading: stricter |
| `a_number_is_not_given_to_a_second_reading_of_its_file`, `a_second_reading_is_not_indexed_in_place_of_the_one_in_the_log`, the tests of old formats and of the ledger's file | They name a `Provenance` in place of the rules | Checked by reading: as strict |
| `no_change_of_a_lab_is_larger_than_its_weight`, `another_format_is_named_and_left_alone`, `only_the_node_and_its_peers_read_a_name_and_only_for_its_own_deposit` | The largest record, the next format and the longest name are now larger | Checked by reading: as strict. `a_later_format_is_told_from_corruption` and the client's `failover.rs` also follow new signatures |
| The simulation's curator | It calls `recognise` for `check_deposit`, with the same refusals | Checked by reading: as strict |
| `checks/probes/upgrades/restore_changes_an_old_deposits_peptides.py` (F69) | The file must get 409, a backup must bring the old peptide back, and a replacement the new one under number 2 | Checked by reading: stricter |
| `checks/probes/upgrades/rewritten_deposit_is_not_restored.py` (F196) | It staged an old deposit with another file. Now 0.2.0 itself makes the deposits, and the restored entries are compared to the byte | Checked by reading: stricter, but it needs 0.2.0, so `.ci/rest` runs it |
| `checks/probes/upgrades/unrecorded_old_upload_is_duplicated.py` (F312) | The same upload and faults, but at 0.2.0, which is then upgraded. The run must be one deposit, also after `--replace` | Checked by reading: stricter. It needs 0.2.0 too, and `an_old_upload_on_a_node_that_is_down_is_not_doubled` has the scene in CI |
| `checks/probes/upgrades/deposit_of_an_earlier_build_is_not_restored.py` (F607) | The file must be refused if its count differs, and `replace` must then mend the lab | Checked by reading: as strict, since it demands the exact list |
| `checks/probes/upgrades/old_mesh_is_upgraded.py` | A listed deposit may have more fields than the earlier release gave it. Its rows, their order and all old fields are compared as before, and so is every other answer | Checked by reading. Its first form ignored every field that no old row had, such as `restore`, and was looser. As the checker advised, it now ignores only `revision` and `earlier_revision` |
| `a_lost_run_of_an_earlier_release_is_restored_by_its_old_bytes_or_replaced` | It also demands that the question offers no number (F842) | Checked by reading: stricter. The old assertion is kept, and the advice must have `--replace=NUMBER` with no number filled in |

## What a hit costs

| Old | New | Why | Checked |
|---|---|---|---|
| `a_part_that_passes_its_time_limit_is_as_if_not_begun` and the function `search_plainly`, in `lab/serving/search_job/tests` | The same | `SearchJob::search` now takes its caller's stopwatch, so they pass a new one. Nothing else changed | Checked by reading: as strict |
| "a duplicated hedge" in `scripts/plant-bugs` | The same | The comparison that it switches off is spelt anew | Checked by reading: it switches off the same comparison. Planted by hand, it fails all six `answers_are_exact` tests, which pass without it |

## Dialects of tables

| Old | New | Why | Verdict |
|---|---|---|---|
| The tests of a table's syntax in `identifications.rs`, `engines.rs`, `table_rows.rs`, `merged_runs.rs`, `run_names.rs`, `dated_titles.rs` and `doubtful_readings.rs`, and two of Comet's in `real_files.rs` | The same | Their peaks are made up, or they count matches that are not filtered, so they skip the check of ions | As strict for syntax, which is all that they test |
| `foreign_tables.rs` (nine tests) | `checks.rs`: `another_runs_table_is_refused_whatever_names_its_spectra`, `no_row_of_a_run_that_a_table_mixes_in_is_saved`, `the_further_matches_of_a_spectrum_are_listed_…`, `a_runs_own_table_is_not_refused_for_a_few_faulty_rows`, `peptides_of_unknown_mass_do_not_vouch_…` | They demanded the deleted rules. A table that is mostly the run's own is no longer refused, so the new tests demand that none of its foreign rows is saved | As strict with the check of ions, once mended: the mixed table had lost its form without precursors. With `--skip-ion-check` and `--skip-invalid`, a few foreign rows no longer refuse a table |
| `titles_whose_numbers_mostly_differ_are_no_scans`, `a_place_in_the_file_does_not_stand_in_for_a_doubtful_scan`, `a_place_does_not_stand_in_for_a_scan_that_the_run_may_lack`, `the_early_cycles_of_a_sciex_run_are_found_by_their_places` | `a_time_of_day_or_a_place_does_not_put_a_peptide_on_another_spectrum`, `merged_scans_do_not_hide_the_single_ones` | The same titles, on spectra of isomers with true ions. Times of day are no longer caught with `--skip-ion-check` | As strict with the check of ions, once mended: times of day in the table's own titles had been dropped. Looser with `--skip-ion-check`, as it says |
| `a_remark_on_a_complete_sequence_is_no_fault`, `a_deamidation_that_only_a_list_has_is_not_passed_over`, one line of `further_lists_of_modifications_are_read_or_named`, and two cases of `a_column_of_modifications_is_applied_or_is_a_problem_but_is_never_dropped` | The first name, `a_modification_that_only_an_unread_cell_has_is_not_passed_over`, `a_list_adds_what_the_sequence_lacks`, `msfraggers_list_of_modifications_is_read` | The mass now decides, so they have true precursors. A list in a known notation is applied, where it was an error | As strict |
| Three cases of `the_proteins_mark_a_decoy_unless_another_column_plainly_says_what_it_is` | `a_column_of_other_marks_is_an_error_until_the_curator_leaves_it_to_the_proteins` | `light` and `REV` are errors, and give the old result with the flag | As strict |
| `a_targets_accession_may_have_small_letters_or_follow_a_blank`, `a_gene_that_uniprot_could_not_have_issued_is_no_target_but_an_isoform_is`, and two cases each of `a_remark_on_a_decoy_is_no_second_protein` and `a_target_after_a_remark_still_shares_the_peptide` | `what_may_be_an_accession_after_a_decoys_description_is_a_problem_until_the_separator_is_named` | These lists are errors (F642), and give the old result with the flag | As strict: every old list is still tried, as an error and with the flag |
| `runs_that_crux_only_numbers_are_not_taken_for_one`, `crux_may_number_its_runs_in_a_column`, `a_cut_is_never_skipped_for_want_of_q_values`, `another_runs_table_is_refused_whole_even_if_faulty_entries_may_be_skipped` | The same | The errors have other words | As strict |
| `the_pin_of_several_runs_gives_each_run_its_own_matches` | The same | It looks the measured m/z up by the entry's index, since the entry has its peptide's | As strict |
| `operating/files.rs`, `operating/watched_folder.rs`, two tests of `test_commands.py`, `checks/probes/watch/watch_brings_withdrawn_run_back.py` | The same | Their peaks are made up, so they pass `--skip-ion-check` | As strict: only the flag is new |
| `checks/probes/readers/decoy_with_a_gene_name_is_deposited.py`, `checks/probes/readers/target_after_a_comma_and_a_blank_is_dropped.py` | The same | If the table is refused, they name the separator. Both still fail with 0.2.0 | As strict |
| `checks/probes/readers/another_runs_table_is_deposited_in_part.py` | The same | The watcher now holds a new run under an old name, so the curator approves it | As strict |
| `checks/probes/readers/shared_target_is_taken_for_a_decoy.py` | The same | An entry may be refused with the advice to list accessions, and must then be saved that way | As strict |
| `checks/probes/readers/one_repeated_scan_lets_a_foreign_run_pass.py` | The same | It demanded a refusal. It now demands that, or exactly the run's own rows | As strict |

## The safety net

| Test | Why it changed | Verdict |
|---|---|---|
| `names_go_and_all_else_stays` (`mesh/old_logs.rs`) | It went with the scrubbing of release 0.1's logs | Checked: its code is gone, and the changelog gives the step that replaces it |
| `checks/probes/access/revoked_node_copies_deposits_from_a_starting_peer.py` | The version byte of the peers' link is 10 | Checked by reading: as strict. Its message has one more empty list, as `SyncMessage` has |
| `checks/probes/operating/up_gives_up_on_a_lab_that_is_recording.py` | It is unchanged and still open, under F741 in place of F637 | Checked: the file is unchanged |
| `checks/promises/` | Its summary counts the violations that rest on timing apart. They fail every run but `--short`, and no rule changed | Checked by reading: without `--short`, both kinds still fail a run. Two rules did change with `based_on` and `admin retire`: a loosening may get 412 after an unconfirmed change, and exit status 3 counts as retired |
| `.ci/known-issues`, now part of `.ci/run` and `.ci/rest` | The open bugs' probes that rest on timing left CI. All open ones now fail a run if they crash or cannot be staged | Checked by reading: `.ci/run` and `.ci/rest` together run all that it ran |

## Histories that disagree

| Test | Why it changed | Verdict |
|---|---|---|
| The lab's simulation: `gateway.rs`, `search_links.rs` | Its gateway runs `search::Freshness` and `Pinning`, and its nodes may extend pins. So every seed has another schedule. `checker.rs` is unchanged | As strict. `checker.rs` is the same as in 0.2.0. A batch that a waking gateway refuses is only counted, as the real one refuses it too |
| The lab's simulation: `recovery.rs`, `operator.rs` | After the faults, an operator settles any disputed number by the receipts. Such a node must be `damaged`, and the directory must have been restored. Its first version failed in seed 12220413: one receipt fitted both histories by chance, and it chose against another. It now counts the receipts that each choice keeps | It was looser: any restore excused a dispute, so ledgers that forgot their eras passed with 72 settlements in place of 2. Now a dispute needs a lost disk or a restored tail, and the usual seeds allow fewer than ten. The operator's change is right: the seed was run again, its first choice dropped the receipt of deposit 5, and no check was relaxed. But this operator knows both histories, which a real one does not |
| The limits in the simulation's `operator.rs` and `main.rs` | A dispute needs a lost disk or a restored tail, and two tests allow fewer than ten settlements | Checked by reading: stricter. They only add assertions, and no seed, fault or draw changed. The bound of ten holds only for the usual seeds. The test of an earlier release's tails has no upper bound, so there a lab that asked after every restored tail would pass |
| `an_old_view_gives_exact_answers_after_the_directory_and_a_whole_lab_have_gone_back`, `disks_from_an_abandoned_history_displace_no_record_that_the_directory_still_has` | Each was one seed that was expected to fail. Each now stages its scene in `two_histories.rs`, and must pass | As strict, and no longer tied to a seed. The first fails in the checker with the hash switched off. The second demands the dispute, and that neither side changes before it is settled |
| `they_do_so_too_if_the_earlier_release_wrote_those_tails` | It was expected to fail, and must pass | Stricter. It passes on 20,000 new seeds |
| `checks/probes/upgrades/old_backup_publishes_a_false_record.py` | If the lab reports a dispute, the probe settles it with the saved deposit's digest. The receipts must still keep their numbers | As strict by reading. The verdict is the same, and the digest is taken before the restore |
| Six tests in `node/gateway/{freshness,directory_reads,waking}.rs` | They moved with the code to `search/gateway/{freshness,reads}.rs`, and take the time as an argument. One is renamed: `only_a_later_read_renews_the_view_and_it_counts_although_a_glance_has_failed` | As strict. The node's own waiting for a read, which two of them ran, is now left to the probes |
| `search/tests/`, `lab/serving/search_job/tests/`, `lab/tests/lab/notices.rs`, `fuzz/`, `probes/member_wire.py`, `checks/probes/operating/one_lab_says_that_it_differs.py`, `checks/probes/access/revoked_node_copies_deposits_from_a_starting_peer.py` | New fields. `Ahead` and `extended` name a history in place of a count | As strict. No assertion is gone |
| `a_file_cut_or_damaged_anywhere_knows_less_and_nothing_false` | Its file has the new line too | As strict |
| The planted bug "a node that answers another era for a number that was not published" | Its rule is gone. "A node that answers a pin of other files" switches off the hash that replaced it | As strict. The simulation catches the new one |

## The fence against a node's former self

| Test | Why it changed | Verdict |
|---|---|---|
| `lab/tests/{busy_peer,health,lost_list,notices,old_lab}.rs`, the simulation's `effects.rs` (F499) | They follow two new fields, and the simulated directory notes a start | As strict. Only patterns and one field changed |
| `damaged_requests_leave_a_state_that_a_gateway_and_a_snapshot_can_hold` (F499) | The count of starts lies beside the state in a snapshot, so the copy is given it. `a_snapshot_keeps_the_starts_of_labs` tests that part | As strict. The copy is still compared whole, and the new test covers the one field that it is given |

## Look-ups of sequences, and the wider standard search

| Test | Why it changed | Verdict |
|---|---|---|
| `a_guarded_lab_answers_standard_searches_and_declines_any_other`, `checks/audit/check_policy.py` | Four more tolerances are standard. The test accepts them, and declines 7 ppm and fragments within 19.9 and 20.1 ppm in place of 20 | Checked: as strict. Only the tolerances that the contract now allows moved, and values beside them are declined |
| The index's exactness | `count_peptide` became `count_forms`. It checks the count of every peptide in scope, where it checked six | Checked: as strict, with the same scopes. All its peptides are forms of one sequence, so it says little about many sequences in one table |
| `changing_pins.rs`, and `extended_pins.rs` and `lookups.rs` of the search simulation | A count is a struct. The same seeds and assertions, which a second test runs for sequences | Checked: the same seeds, draws and assertions |
| `lying_lab.rs` | Its helper is split, so that a new test can send forms | Checked: the same request, replies and assertions |

## Changes that no row above had named

These were found by comparing every test of 0.2.0 with its present form, and were checked by reading.

| Test | Why it changed | Verdict |
|---|---|---|
| `search/tests/{choice_of_path,clock_slips,cut_off_gateway,extra_work,held_requests,reasons,renumbering,wire}.rs`, `a_lab_is_told_ahead_of_the_retirements_that_the_view_lacks` | A member and `Ahead` have a history | As strict. The same counts are demanded, now with a hash |
| `a_line_of_an_earlier_release_names_the_original_rules`, now `a_line_of_an_earlier_release_names_the_first_revision`; `a_folder_of_the_first_release_opens_and_goes_on`; `a_log_of_the_first_format_is_still_read` | The first revision stands for the original rules | As strict. The same old bytes are read |
| `only_a_file_that_is_not_found_is_empty`, `a_run_that_was_deposited_keeps_its_table_when_another_arrives`, `a_file_that_has_changed_since_the_plan_was_made_is_not_sent` | A new argument or field | No assertion changed |
| `proteins_are_grouped_by_the_peptides_that_they_share` | It also reads a FASTA file whose lines end in CR alone | Stricter |
| `another_injection_of_the_same_sample_is_another_run`, `spectra_without_heights_or_with_few_peaks_show_nothing` (F820) | They came back with the fingerprint, which no longer has `is_mostly_in` | As strict for `overlaps`, which is the one question left |
| The lab simulation's `directory_host.rs`, `faults.rs` and `world.rs`, the directory's `revocation_tests.rs` and `sealing_tests.rs` | Restores are counted, and some functions are shared with new tests | No draw or assertion changed |
| `probes/client_kit.py`, `probes/lab_faults.py`, `scripts/probe_privacy.py`, `scripts/probe_lookups.py` | New functions and measurements. An attack that runs out of cells now counts as failed, where the script stopped | No old verdict changed |

## Whole runs, and Python on the Rust client

| Test | Why it changed | Verdict |
|---|---|---|
| The helper `run` of `client/tests/failover.rs` | `complete_within` is now the two fields `requires_complete` and `time_limit`. No test changed | Checked by reading. As strict: the same wait is demanded |
| The fixture `identify` of `test_coverage.py` | It alters the second batch's answer where `Gateways.run` gives it, since a run no longer goes through `Gateways.post`. No test changed | Checked by reading. As strict for the outputs, and it now demands exactly two batches. The run itself no longer sees the altered answer |
| `checks/probes/python_*.py` | They import the installed package, since its source alone lacks the compiled part. One no longer installs `backports.zstd` | Checked by reading. As strict, provided that the package is installed afresh from the tree |
| `.ci/wheel` | There is no pure wheel to check. It reads a file with the package, where it only imported it | Checked by reading. Stricter for the wheel that is left |
| Two calls of `warnings` in `identify/tests/identify.rs` | It takes an iterator in place of a slice. The inputs and the assertions are the same | Checked by reading. As strict |
| The proxy of `test_late_answers.py` | It asks the gateway for plain answers, so that it can still stain them, and inflates a request to read its deadline | Checked by reading. As strict, though it stages no late answer in gzip |

## Lone quotes and shared peptides in tables (F882)

| Test | Why it changed | Verdict |
|---|---|---|
| `a_row_of_another_shape_is_an_error` | Its unclosed quote is now in a table of commas. The table of tabs moved to `a_quote_that_is_not_closed_in_a_whole_row_of_tabs_is_text`, which demands both rows, as 0.2.0 saved them | Checked by reading. As strict: no row is lost in either form |
| `metamorpheus_has_its_own_names_and_may_leave_a_choice` | One peptide marked both `T` and `D` is saved, as in 0.2.0. It demands a decoy for `D`, and for a tie of two peptides | Checked by reading. One verdict is reversed on purpose, and two cases are added |

## The context of a deposit

- `probes/member_wire.py` (a helper, same name): it reads one more byte of a batch's parameters, and packs a hit's lengths as the wire now has them. No scene or limit changed. Checked by somebody else: as strict.
- `search/tests/search/held_requests.rs` and `client/tests/failover.rs` (same names): their literals have the new fields' defaults. Checked by somebody else: as strict.
- `index/tests/index/exactness.rs` (same names): a quarter of its labs now also have a filter, which the brute force knows too. It draws no random number for that. Checked by somebody else: the same brute force decides, but that quarter is no longer searched without a filter.
- `lab/tests/simulation/` (same names): the checker and the model of a search know filters. Schedules without contexts skip the read of names, so each old seed keeps its schedule. Checked by somebody else, by reading the checker: as strict.
- `they_do_so_too_if_deposits_have_contexts` (new) failed at first, and its operator was then changed: after both the directory and a disk have gone back, it gives a lost context again.
  [contexts.md](contexts.md#what-the-simulation-found) says why. Checked by somebody else: **it is looser than the test that failed, but only after a double loss.**
  The operator acts only if the lab has lost a disk and the directory was restored, only after 45 s, and under 30 times in the usual schedules. Every other lab must recover alone, which is how F970 was still found.
  `may_have_lost_contexts` is wider than it need be. It ignores the order of the two losses, and whether a peer had the context, and it excuses stale contexts too. The promise check has no such excuse.
- The promise check's new rule CON-5 failed in its first two runs, and was then corrected: see [promise-check.md](promise-check.md#contexts-a-lost-region-and-the-read-beside-the-search). Checked by somebody else, by reading: it allows only an empty context, at a lab whose count the answer shows anyway.

## Copies known by their spectra (F840, F930)

| Test | Why it changed | Verdict |
|---|---|---|
| The upload in `client/tests/failover.rs`, under the same names | `Upload` has two new fields, which are empty there. No assertion changed | Checked by reading. As strict |
| `runs_that_came_in_an_outage_are_deposited_once_although_they_have_other_tables_now`, under the same name | Its `z.mgf` stands for a new file, but its one peak at 200.10 made it the very entry of scan 1, at 200.1. It is now rightly held, so it has scan 11. No assertion changed | Checked by reading. As strict. The old scene was wrong: `200.{scan}` gives scans 1 and 10 one number, so `z.mgf` held nothing but an entry of `renamed.mgf`, and holding it is what F930 demands. 200.11 is no other scan's. The outage, the files that it hits, the waits and the exact list of deposits are unchanged |

## The scan in stages

- `scores_are_exact_and_ceilings_are_sound` (same name): it calls `Sieve` in place of `upper_bounds`, which is gone. Its rows and assertions are unchanged. Checked by reading: as strict, with the same rows and assertions.

## The tree that heals (F940, F941)

All keep their names, unless the table says otherwise.

| Test | Why it changed | Verdict |
|---|---|---|
| `status_misses_a_lab_that_every_answer_lacks`, `status_misses_a_gateway_that_lacks_a_region` | Edited addresses no longer hide anything, so the same links are cut in the simulator. The second now also refuses to pass unless answers do lack a lab | Checked by reading: as strict, and the second is stricter |
| `rejecting_firewall_keeps_withdrawn_hits`, `withdraw_by_digest_does_nothing` | A node would get around the closed relays to leaves and replicas, so those pairs are cut in the simulator as well. The relays stay, and peers are still rejected | Checked by reading: the verdicts are unchanged, and peers still refuse at once, which is the scene of the bug |
| `returning_replica_gives_stale_answers` | The gateway would learn the other replicas, so it is cut from them, and its saved tree is deleted | Checked by reading: as strict, since the gateway still reads only the chosen replica |
| `a_setting_that_cannot_work_is_refused_at_the_start` | `aggregators = []` works now. The case has `allowed_aggregators = []` too, which cannot | Checked by reading: as strict |
| `the_second_leaf_is_first_while_the_first_is_gone` | It moved from the lab's `leaf_preference.rs`, which is gone, to `directory/src/tree/tests.rs` | Checked by reading: the same three costs. It no longer shows that the link is told of the change |
| The directory's test cluster, `catching_up.rs` and `recovering.rs` | They follow `ReplicaConfig`. The cluster's replicas announce no address, so that its relays still cut them | Checked by reading: as strict, since only the set-up changed |
| `every_aggregator_and_replica_moves`, which is new | Its first form failed, since it emptied the disk of a node whose file named no address that still existed. A moved node's own file now names one replica rightly | Checked by reading: the first form demanded what no node can know, and the guide states that limit |
| `lab_at_other_leaves_keeps_its_secrets`, `a_lab_dials_only_what_it_allows_…` | They write an allowed region as `region:NAME` (F1010). The second also demands that its bare name allows nothing | As strict, by reading |

## The read beside the search

Checked by somebody else, who compared the old and new assertions in the `tests` folders, and ran none against a planted fault. The staged tests demand the same hits, counts and missing labs, apart from the changes that the table names.
The simulation demands more. The deleted test was of a rule that is gone. The unit tests were not compared, and nobody else has seen the new scenes of F781 to F783 fail without their fixes.

`Request` has a new field, which every test leaves empty. `crates/search/tests/search/changing_pins/` is now a folder, and its batch has two spectra. The simulation of overload keeps its `LeafLink` in a box.

| Old test | New test | Why |
|---|---|---|
| `a_lab_that_is_ahead_is_asked_again_alone_…`, `a_look_up_keeps_the_counts_of_both_tries`, `a_late_reply_for_a_pin_that_has_moved_…` | The same names | A lab's word has another form. The second request has an exact pin in place of `has_fresh_pins`. The answers are the same |
| `a_lab_that_is_ahead_and_then_covers_its_old_pin_costs_the_others_nothing` | The same name | The lab is now covered too, at the count for which its other node has vouched. It was missing |
| `a_batch_that_expects_a_second_try_has_no_first_wave` | Deleted | So is the rule: a lab that is ahead needs no second try |
| `the_second_wave_waits_for_the_renewed_view_and_takes_its_pins` | `a_second_wave_that_follows_the_read_takes_its_pins`, `no_answer_leaves_before_the_read_…` | The answer waits for the read, and the wave no longer does |
| `a_lab_of_the_first_wave_keeps_the_pin_that_it_has_vouched_for`, `one_that_cannot_vouch_is_asked_again_for_the_renewed_pin` | `a_lab_keeps_the_pin_that_it_has_vouched_for`, `one_that_has_not_vouched_is_asked_again_only_if_the_read_has_more` | The rules now hold for every lab |
| `a_first_wave_is_void_if_one_of_its_labs_has_had_a_deposit_retired` | `thresholds_are_repaired_if_a_deposit_behind_them_has_been_retired` | The same answer, and the second wave has already used the thresholds |
| `the_second_wave_must_vouch_too_if_the_view_could_not_be_renewed` | `without_a_read_only_the_labs_that_have_not_vouched_are_asked_to` | Most have vouched by then |
| `a_lab_that_could_not_vouch_is_asked_alone_…`, `it_is_not_asked_again_in_another_era_or_among_other_members` | The same names | They go through the one batch, and not a second search. The late read's retirement now counts for the other lab too |
| `a_node_names_a_count_that_it_has_yet_to_index`, `a_node_of_three_vouches_only_with_a_round_…`, `a_node_of_an_earlier_era_leaves_a_pin_…`, `a_lab_does_not_leave_out_other_deposits_…`, and the model lab of `cut_off_gateway.rs` | The same names | The node searches the state that it names, where it used to refuse. The same counts are demanded |
| `a_count_of_the_next_era_is_not_pinned_in_this_one` | The same name | The view no longer keeps counts ahead of its roster, so it asks `route` |
| `answers_are_exact_and_have_all_that_was_recorded_before_their_batches_came` | The same name and seeds | It drives the new stages, changes labs between all of them, has labs that cannot vouch and wild guesses, and demands retirements too. `check` no longer excuses a lab that is ahead |
| `a_reply_names_a_pin_that_may_have_been_extended`, `retirements_follow_only_a_reply_with_a_lab_that_is_ahead`, the tests in `reads.rs` and `freshness.rs`, `probes/member_wire.py`, one line of `scripts/plant-bugs` | The same names | Only names and bytes follow the change |
| The three tests of F781, F782 and F783 | The same names, in `two_histories.rs` | Staged scenes in place of seeds, which shift with the schedules |
## A quota for heavy researchers (F950)

The gateway's cut no longer holds heavy researchers, and its easing is gone. The tests of that moved from `overload/tests/controller.rs` to `overload/tests/quota.rs`, where they play the same delays against the whole admission.

| Old test | New test, and why it changed | Verdict |
|---|---|---|
| `a_cut_among_heavy_researchers_is_not_lifted_merely_for_being_calm` | `a_flood_is_not_let_in_merely_because_its_quota_keeps_the_mesh_calm`. The calm is now complete, and half of the flood must still be refused | Checked by reading. As strict: a deeper and longer calm, and it counts refusals |
| `a_heavy_flood_shows_itself_before_a_cut_that_overshot_is_lifted` | `a_heavy_flood_builds_no_long_queue_after_its_first`. The same queue and limit, for longer, with a flood of 50 times too | Checked by reading. Stricter: it also demands that 80% of the mesh is used |
| `an_eased_cut_is_back_at_once_when_the_delay_is` | `the_quota_falls_at_once_when_the_delay_is_back` | Checked by reading. Looser: a fall of 40% within 100 ms, where the whole cut was back in 2 ms, and nothing on the calm after it. Accepted, since the easing is gone and the row above bounds the queue |
| `an_idle_spell_ends_a_heavy_researchers_cut_although_nothing_is_known_of_the_load` | `a_load_that_began_during_a_fault_is_let_in_soon_after_it`. The same delays. Its labs serve nothing during the fault: [the journal](sharing-a-full-mesh.md#what-it-costs) has the case in which they serve a little | LOOSER. Labs that serve nothing are the one case that the quota handles, and the other is a regression. It is now an expected failure, [F1030](bugs/F1030-load-that-begins-with-a-fault-passes-for-a-flood.md), which passes with the rules of 0.2.0 |
| `a_cut_among_heavy_researchers_aims_low`, in `aim.rs` | Deleted with its rule. The four tests of `tests/overload/whole_runs.rs` demand what it was for | Checked. The rule is gone, and `a_greedy_researcher_gets_only_what_the_others_leave` is unchanged |
| `one_open_search_does_not_weigh_on_a_researcher_whose_next_batches_are_refused`, same name | Its researcher offers a full batch every 0.75 s, which is now heavy on purpose. It demands the same weight, and the same time until it is light, as after a default batch | Checked by reading. Its point holds: the open search leaves no trace. But it looks after 22 s, where it looked from 11 s on, and that researcher no longer becomes light |
| `one_batch_after_an_open_search_hardly_moves_the_usual_priority`, `one_batch_of_the_heaviest_flood_hardly_moves_the_usual_priority` and `idle_researchers_take_no_memory`, same names | They follow the new types, with the same limits | Checked by reading. The same limits, and the first two take the unluckiest of 100 draws |

The new simulations were eased after they failed. Somebody who did not write them checked each change.

| Change | Verdict |
|---|---|
| `whole_runs.rs` counts from 10 s for twenty runs and 20 s for a hundred, not from 8 s | LOOSER. It holds 99% only once the runs are under way. The old time is back for a hundred runs as an expected failure, [F1033](bugs/F1033-runs-that-begin-together-shut-people-out.md). Its limit on the mesh's use rose from 0.4 to 0.6. It does not demand that runs end complete |
| `congested_lines.rs` has lines an eighth wider, and counts from 5 to 35 s, not from 0 to 60 s | The goal for the other regions holds. With the old lines and times they are 100% covered, and wait at most 6% longer. Apart from the thinnest line, one case then fails: 31.8% covered, against 33.75%. The wider line is a fair correction, since the region's own gateway sends two waves |
| On its thinnest line it demands a quarter of what the line can carry, not three quarters | LOOSER, and the goal is missed: 42% of that line is used. The old limit is back as an expected failure, [F1032](bugs/F1032-thinnest-line-is-mostly-idle.md) |

## Public libraries

- `a_run_that_a_budget_cuts_short_goes_on_where_it_stopped` lists two more files, `results.mzid` and `results.ssl`. Two tests of `formats` build their `PeptideRules` with `with_fixed`, with the same values. Checked by reading. As strict: the list of files is still exact, and `with_fixed` leaves the check of masses on.
- The test of advice no longer expects a dlib to be refused with advice to convert it. An SQLite file of that name which is no library is still refused, and the error still names EncyclopeDIA, so its text is unchanged.

## Fewer rules for overload

| Test | Why it changed | Verdict |
|---|---|---|
| `a_lab_that_withholds_its_pongs_cannot_make_its_leaf_keep_old_requests` | Deleted with the list that it bounded. A leaf now keeps nothing of a request that has given way | Checked by reading. The list is gone, so nothing is left to bound |
| The helper `Link` of `leaf/holding/tests.rs` | It can send replies, which only the new test of F636 turns on | Checked by reading. Without replies, each pong comes when it did before |


## Columns in the record

| Old test | New test | Why | Checked |
|---|---|---|---|
| `every_bin_lies_in_its_list_and_no_list_has_256` | `every_position_lies_in_its_list_and_no_list_has_512` | A posting has nine bits of its position, where it had eight of its bin | Checked by reading: as strict for the new format, over every position |
| `all_versions_agree` | The same name | It leaves out the operations that are gone, and has the new ones | Checked by reading: as strict, by the same comparison with the portable version |
| `spectra_come_back_as_they_went_in`, `damage_never_changes_what_a_spectrum_is_said_to_be` | The same names | They define their own aligned line, since the format's is gone | Checked by reading: as strict, with no assertion changed |

## The page on WebAssembly

All keep their names, and are in `python/tests`. Somebody who did not write them has read the diff: all changes are listed, and they are as strict or stricter, but for two that followed deleted code.
Joined mzML is no longer fed in small pieces, and the zstd test's excess is now 256 MB of zeros, which are no valid peaks anyway, and not one byte past the limit.

| Test | Change | Why |
|---|---|---|
| All in `test_web_page.py` that use `entries_on` | They call `readFile` | The page's own readers are gone |
| `…refuses_the_entries_that_the_command_line_refuses…`, `…reads_the_odd_files…` | They demand the command's very words | They compared ids, or a list of phrases |
| `…reads_every_mzml_of_a_concatenated_file` | The same texts go through the real file field, and each refusal must have the command's words. They are no longer fed in pieces of five sizes | Text after a document is "malformed" for the command, and was "cut off" for the page |
| `…reads_mzml_alike_wherever_its_pieces_end` | The worker's pieces are made that small | It called a deleted module |
| `…unpacks_what_the_zstd_library_packs…` | The frames are arrays of an mzML, so three kinds of valid numbers replace five kinds of bytes. The cuts, the checksum, two frames and the excess stay | It tested our own zstd, which is now libzstd |
| All that alter answers, in `test_web_runs.py`, `test_web_page.py` and `test_coverage.py` | They alter `/v1/search`, and not `/v1/identify` | The page makes the decoys and the verdicts, as the command does |
| `…all_miss_the_deadline…`, `…without_a_match_is_listed_with_its_best_score` | They stage hits that lead to the verdict, and no longer the verdict. The second also demands the label | The same |
| `…cannot_be_read_is_named…` | The command's words. A cut mzXML and a blib replace the whole mzXML | The page now reads mzXML |
| `test_coverage_speaks_of_the_whole_run…` | The lab is blocked once, around both later batches. The assertions are the same | Each batch blocked and unblocked it, and batches now overlap, so one unblocked it for the other |

## A revocation on an aggregator's disk

`the_disk_of_one_aggregator_gives_a_revoked_lab_back` failed once on a busy machine. It killed the mesh as soon as the leaf's file existed. By reading, a node whose first hearing is not settled asks again, and may save the revoked lab's name before a check-in brings its seal. That is by design never given back.
We did not keep that file, so the cause is inferred. `await_saved` now waits until the file is long enough to hold a seal. The faults and the assertion are unchanged. Checked by reading: as strict once a sealed revocation is on the disk, and it fails if none ever gets there. It no longer covers a kill before that, and the cause of the failure remains unconfirmed.

## Links that know their pins

| Test | Why it changed | Verdict |
|---|---|---|
| The links of `search/tests/simulation`, under the same names | Each has its own `DownEncoder` and `DownDecoder`, as a real link has, where each frame stood alone | As strict, read by somebody who did not write it. This change touches no scene, seed or check, and a frame that cannot be read still panics. Overtaking frames are tested in `known_pins.rs` |
| `testbed/src/hostile_lab.rs` | It keeps one `DownDecoder` for its link, or it could not read a named pin | As strict, read by the same person. It forges the same replies |

## The probes' own lab

`one_lab_gets_every_search_refused` and `one_lab_says_that_it_differs` failed on 3e10f370, because their stand-in for a lab (`member_wire.py`) could not read the new frames. It now reads them, and names its state as a lab does today, only in a request that allows it.
Their scenes and limits are unchanged, and each then passed once, on busy cores.

Somebody who did not write that counted what the stand-in sends. The first probe is as strict: its long peptides do reach the answers. The second had become looser, since none of the 2,005 requests of its second part allowed a state to be named.
It now repeats that part with the directory frozen, under the same limit, and the gateway meets it. Its earlier parts are unchanged. A third reader has checked that addition: it only adds a way to fail.

## Levels

| Old | New | Why |
|---|---|---|
| `another_version_is_named` in `crates/lab/src/replication/link.rs` | Deleted. `ends_that_have_no_version_in_common_name_their_versions` in `crates/net/src/versions.rs` holds the same for every link | The messages between a lab's nodes no longer have a version byte of their own. Checked: as strict, since a link is refused before any message |
| `another_version_is_named` in `crates/search/tests/search/wire.rs` | `a_frame_of_an_unknown_kind_is_refused` | It had failed since a frame's first byte became its kind. The same byte must still be refused, now before a sound frame too. Naming versions is left to the test in `versions.rs`. Checked by reading: as strict |
| `checks/probes/access/revoked_node_copies_deposits_from_a_starting_peer.py`, and `fetch` in `checks/promises/member.py` and `checks/promises/intruders.py` | The same | They no longer send or skip that byte. Each still proves that its key works before it is revoked. Checked: as strict. In runs of the check, each key worked before it was revoked |
| `coverage`, `exact` and `owed` in `checks/promises/answer_rules.py` | The same | They know the reason `outdated` and the option `from_deposit`. Outside an upgrade any `outdated` still fails, now as UPG-5. Checked: as strict. `new_option` sees every answer, and UPG-5 does not rest on timing |
| `free_ports` in `checks/promises/mesh.py` | The same | It goes on from the bottom of its range, where it used to give up. Checked: no rule depends on it |
| `Cluster` in `crates/directory/src/tests/cluster.rs` | The same | A slot can be told which levels it supports. The default is as before. Checked by reading: as strict |

## The promise check's drills and mishaps

| Old | New | Why |
|---|---|---|
| The short check, and parts 1 and 3 | The same | Every fourth search now starts from too high a guess. Their rules, limits and seeds are the same. Checked by reading: as strict, since no rule excuses a drilled search, and a run with no repair fails. The load does differ: these episodes run with default settings only under `--no-drills` |
| The breaches of EXA-1, EXA-6 and ACC-4 in `checks/promises/planted.py` | The same, and two more of EXA-1 | They skip answers in which they would have another name, or be no breach. One that finds no answer still fails the run. Checked by reading: as strict. An answer is skipped for what it is, before any rule sees the forgery, and each forgery still has one try. No rule changed, and a lost hit under a filter is still planted as CON-1 |
| `owed` in `checks/promises/answer_rules.py` | The same | A search with the new option is not owed a lab whose new nodes all had faults, since its old node may not answer. Checked by reading: searches without the option are owed what they were, and a lab with one sound new node is still owed. For such searches it also skips SAV-2 and TIM-5. No upgrade pauses a whole lab or makes its disks fail, so narrow it before one does |
| `restart_on_bad_disk` in `checks/promises/faults.py` | The same | It waits for a node that already has its SIGKILL. Such a node could outlast its fault, and then counted as having ended by itself. Any later end still counts. Checked on stand-in processes: as strict. An abort, a segmentation fault and an exit still count as deaths, and so does a SIGKILL under a slow disk. A hung or stopped process is left alone |

## Records and frames

| Old | New | Why |
|---|---|---|
| `frames_survive_any_cutting` and `garbage_never_yields_a_frame_over_the_limit` in `crates/net/src/frame.rs`, and the fuzz target `frames` | The same | `Decoder` is gone, so they call `cut_into_frames`. Inputs and assertions are the same. Checked by reading: as strict, and `cut_into_frames` runs the links' own `take_frames`. Neither reaches its branch for frames of 24 KiB or more |
| `the_first_half_of_a_frame_is_a_sign_of_life` | The same | It seals its two halves with `Records`. Checked by reading: as strict |
| `random_mesh` in `crates/search/tests/simulation/main.rs` | The same | It calls the new `tuned_mesh` with the default tuning, and draws the same numbers. Checked by reading: the same meshes |
| "a full leaf sends fewer frames" in `scripts/switch-off-rules` | The same | It follows the new name `Ticks::adapt`. Checked by reading: a wait of zero stretches nothing, as before. It was not run |

## Whole repairs, and patience

All are in `crates/search/tests`.

| Old | New | Why |
|---|---|---|
| `only_the_spectrum_whose_guess_was_too_high_is_searched_again` | `a_batch_is_searched_again_if_one_guess_was_too_high` | A repair has both spectra. The scene and the answer are the same. Checked by reading: as strict about the answer |
| `thresholds_are_repaired_if_a_deposit_behind_them_has_been_retired` | The same | Its repair has two spectra, and not one. Checked by reading: as strict |
| `the_hits_of_a_lab_that_misses_the_repair_are_replaced` | `a_lab_that_misses_the_repair_is_missing_alone_and_its_hits_are_replaced_at_once` | The same scene must give the same answer with no third request. Checked by reading: stricter, and it tries a late lab too |
| `if_time_runs_out_first_the_labs_that_it_may_have_displaced_are_missing_too` | `labs_that_miss_the_repair_together_leave_no_hit_behind` | It asserted F1120. A lab whose hit may have been displaced must still be missing unless it answers again. Checked by reading: the same hits and the same missing labs |
| `all_labs_go_at_once_where_guesses_are_as_high_as_a_waves_thresholds` | `among_idle_labs_a_batch_soon_takes_no_longer_than_its_farthest_lab` | That rule is gone. The new test asserts the wait itself, for all batches and not for 95%. Checked by reading: stricter about the wait and the guess. It no longer asks that near labs go at once, which nothing promises |
| `only_the_farthest_do_where_a_wave_gives_much_more` | `idle_labs_wait_for_the_wave_only_if_they_have_the_time_to_spare`, and the two tests after it | The same scores, under the new rule. Checked by reading: as strict. It pins each far region's time and threshold |
| `Mesh` in `guessing.rs` | The same | Its regions now take their round trips and report queues. The other two tests are unchanged. Checked by reading: stricter, since it now counts the missing labs too |

## Sheets of researchers

`people::tests::every_way_of_saving_gives_the_same_people` was committed with a case in UTF-16, which never passed, since none of our readers takes that. The case has moved to
`what_is_no_csv_is_named`, which requires a message that names the cause. Checked by reading: it asks for less than the case that never passed, but a message that names the cause is allowed, and nobody is added.

## A quota that surges, and labs abroad

| Old | New | Why |
|---|---|---|
| `a_load_that_began_during_a_fault_is_let_in_soon_after_it` | The same, with three more cases | It was judged looser, since its labs served nothing in the fault. They now also serve 2, 10 and 30% of the load, and afterwards could serve twenty times all of it. The times and limits are the same. Checked by running it: STILL LOOSER. The test of 0.2.0 asked only for a low delay, whatever the labs had to spare. The new cases pass from 15 times the load, and at 4 times or less are refused for 14 to 17 s, not 4. That case is now an expected failure, [F1240](bugs/F1240-busy-labs-get-no-surge.md), whose scene passes with the code of 0.2.0 |
| The stand-in for labs in `overload/tests/quota.rs` | The same | It says how busy they are, and reports the batches that they had no time for. Checked by reading: as strict, since they serve the same batches at the same delays |
| `a_heavy_researcher_who_began_with_a_fault_is_not_refused_after_it` | The same | It is no longer expected to fail. Checked by reading: the same scene, seeds and limit |
| `the_second_leaf_is_first_while_the_first_is_gone` | The same | It shows again that the link is told of each change. Checked by reading: stricter |
| `heavy_work_for_busy_labs_is_hedged_only_once_its_leaf_is_on_probation`, and the lab of `probes/member_wire.py` | The same | A backlog and a route each have one more field. Checked by reading: as strict. The simulation's labs follow the route too |

## The kernel's vectors

| Old | New | Why |
|---|---|---|
| `all_versions_agree` in `crates/index/src/search/indexed/vectors/tests.rs` | The same | Two operations on shorts are gone, and seven on words and halves are new. It was not listed. Checked by reading: as strict, since only deleted operations left it |

## Changes that were not listed

These were found by comparing with ce1d702e, and checked by reading. One more, in `crates/search/tests/search/wire.rs`, was needed and had not been made: see "Levels".

| Test | What changed | Verdict |
|---|---|---|
| `disagreements` in `checks/runner/catalogue.py` | It reads `known-issues.md` of `docs/` in place of the README. That page may also name a bug that `bugs.toml` lacks, if the journal has it as unfixed | As strict for every bug in `bugs.toml`. The allowance is new, and hides no open bug |
| `checks/runner/job.py` and `python/tests/conftest.py` | They set `no_proxy` | As strict. No assertion changed |
| `checks/promises/load.py` | In an upgrade, a main batch that ends in a connection's error is sent once more, to another gateway | As strict in every other run. Both tries are recorded |
| `Gateway` in `crates/search/tests/search/changing_pins/main.rs` | A reply's hits can be for another spectrum than the first | As strict. The default is as before |
| `chaos` in `crates/testbed` | It reads the gateways' counts of guesses and repairs | As strict. It only reports them |

## The folders of earlier releases

| Old | New | Why |
|---|---|---|
| `released_folders_open_whole` | The same | Every check is as it was. It now goes on to reinstate the suspended lab, to withdraw an old deposit and to restore a lab from its files. `--record` sends `based_on`, without which it failed on 0.3, and stores contexts and a token that ends. As strict, by another's reading |

## One harness for the outside checks

Every probe keeps its name, in a folder of its subject. [one-harness.md](one-harness.md) has the runs. These are the changes beyond imports and names.

Checked by somebody who did not write it, by reading alone: as strict. Each probe was parsed before and after, and every difference beside imports was read. So were the changes to both recorders, and most helpers of the old kits beside their successors.
No probe was lost, `bugs.toml` is the same, and no probe's limit, rate, count or seed changed. The move changed no rule of either recorder.
`Link.call` now gives a pair, which is always true. Every caller that judges by it takes its first part, the intruders too. `send` no longer numbers a call, and every probe that relied on that now uses `ask`.
One mistake was found and mended: CI no longer reached the upgrade checks ([F1400](bugs/F1400-ci-names-a-folder-that-is-gone.md)). The C shims and the relays' pacing were not compared.

| Old | New | Why, and what differs |
|---|---|---|
| `call` and six readers of `/healthz` and `/metrics`, on `urllib` | `harness/client.py`, on `http.client` | Each keeps its timeout, and still asks the server to close. Without a token, no `Bearer None` is sent. Texts are stripped, and a page that is reset halfway counts as no reply |
| `stop` in `replica_tools`, `long_service` and `admitted_faults` | `crash` | It looks every 20 ms whether the process has ended, as the first two did. The third waited for the port to close. A node that lives on for 40 s now ends the probe |
| `stop` in `stress_kit` | `end_node` | It waits for the last thread, and not for the memory to go |
| `start` in `replica_tools` | `start` | The replica logs to a file of its own, and obeys files' permissions even as root |
| `Caller`, `AsLab`, and the promise check's `Link` | `harness/member.py` | Requests and timeouts are as before. The promise check now tries again at once when it has learnt the version, and numbers its calls. `AsLab` notices when it is not welcome |
| `disk_mb` in `member_wire` | `disk_mb` in `harness/nodes.py` | It counts subfolders too, which is stricter |
| `configure` and `reconfigure` in two kits | `configure` | It fails if the setting is not there |
| Probes that wrote `faults.toml` in place | `set_faults` | It always renames a draft |
| Probes that ran `cc`, or gave up, by themselves | `compile_library`, `unstaged` | A compiler that fails is always "not staged" |
| The audit's `speak_tls` | The same | It looks for healthy gateways every 0.3 s, and not 0.1 s, before its 5 s of rest |
| | `checks/runner/tests/test_harness.py` | New. A cut reply, a failed check and a lost import must show |


## The promise check's new streams and episodes

No rule, limit or planted breach was removed or loosened, and the audit needed no change. The short check and the upgrades keep their workloads.

| Old | New | Why |
|---|---|---|
| Parts 1 to 3 of `checks/promises` | The same, with 3 look-ups of sequences a second and one researcher's whole runs. Part 1 also plays `expiry`, and part 2 `full_memory` | Nothing held those under faults. The limit is measured with the new load in it. An old seed now plays its episodes in another order |
| `Scenes.lost_region` | `Regions.lost_region` | The same scene and times. It reads a node's region from its configuration, and the new part 4 plays it |
| The gap "a lost region stranded no lab" | The same | It passes over a drained region, which may strand nobody |
| ACC-1 and CON-5 in `answer_rules.py` and `contexts.py` | The same | They also read the rows of a look-up of many sequences |
| `plant` | The same, with 13 more breaches | It judges the forged records side by side |
| NEW-1 to NEW-23 in `promises.md` | Rows of their subjects' tables | [The journal](promise-check.md#the-list-for-03) has the new ids. OPS-5 now promises only what 0.2.0 documented |

Somebody else read the changes of the rules and of `released_folders_open_whole`, and found them as strict. The only stream that is excused from the rules of time is the new one of whole runs.

## Healthy labs that were missing

Checked by somebody who did not write them, by reading the differences and without a run. No earlier test was deleted or loosened, and none was changed without being listed.
The first two below are as strict as before. The third is new, but **it is narrower than its first form, which failed.** The reason is plausible, since that scene really stops the lab for 330 ms. No trace has confirmed it, so nothing is shown for a lab that is late before 2,350 ms.

The same reader checked `a_lone_run_with_a_long_deadline_gets_most_of_the_mesh` (F1031). It is stricter: it is no longer expected to fail, and keeps its scene and its limit of 80%.

- `a_majority_says_whether_anything_was_removed_or_reinstated_even_after_a_restart` keeps its name and its assertions. Its question now takes a researcher's name.
- The lab's simulation carries a hurried comparison as it does an ordinary one. No rule changed, but a seed may now give another schedule.
- The new `a_slow_lab_is_not_called_stalled_for_being_late_at_the_leaf_that_takes_it_over` first paused its lab from 2,200 ms on, and failed with the fix too, at 2,300 ms. We took the scene to be wrong: by reading, the twin still pings the lab then, and a lab that really stops for longer than a ping's grace is `stalled` for both leaves.
  It now begins at 2,350 ms. Its five cases have 8, 8, 7, 4 and 2 wrong reasons without the fix, and none with it. From 2,100 to 2,300 ms, in steps of 50, there are 42, 58, 8, 87 and 92 `stalled` without it, and 28, 39, 0, 66 and 73 with it.

## A first wave with a long deadline (F1031)

`a_lone_run_with_a_long_deadline_gets_most_of_the_mesh` is no longer an expected failure. Its scene and its limit are the same. Somebody else read the change, and agrees.

## The limits of 0.2.0 after a fault (F1240)

`a_load_that_began_during_a_fault_is_let_in_soon_after_it` is unchanged, and looser than the test of 0.2.0. The new `a_load_that_began_during_a_fault_is_let_in_by_labs_with_nothing_to_spare` has those limits, and is an expected failure. Somebody else read the change, and agrees.

## The simulated operator's choice (F1430)

In the lab's simulation, `settle_disputes` counts receipts in the present records of the directory and the ledgers, and no longer in all past histories. Every assertion, fault and seed is the same. Somebody else read the change, and agrees.

## The last check

`test_audit_wire.py` imports the audit's client from the harness, and is otherwise the same.
Three bugs of `scripts/plant-bugs` have another place or another checker, since they were [no longer caught](last-check-0.3.md#bugs-planted-in-the-source). Nobody else has read these changes.

`restart_forgets_a_dropped_log` makes 5,199 deposits, and not 3,599. Its scene needs a log of over 5,000 entries, and on a busy machine more deposits share a publication. Its verdict and its waits are the same.

## Labs that go back (K2, K3, K16)

An independent tester of these fixes judged the tests that they changed. The probes were run on both releases, and the audit's cases on the new one. The Rust tests, the simulation and chaos were only read.

| Test | Verdict |
|---|---|
| `answer_names_the_era_before_a_restore` | **Rejected.** It no longer saw Q2. The tester's own version has replaced it |
| `superseding_drops_a_deposit_with_a_receipt` | **Rejected.** It accepted a refusal, so it never reached its trigger, and its control could not be staged. It now gives the number away again, and requires that. The new scene is judged in the next table. It was not run on a build that has F446 |
| The probes of K2, K3 and K16, `settling_wipes_the_names_of_a_volume`, and five probes of open bugs that now accept losses | Sound. Each still fails where its bug is |
| `two_readings_share_a_number_after_a_restore` | Sound for N5. Restarted peers are no longer staged |
| `two_histories_dispute_a_number`, `stale_hint_retires_new_deposit`, three tests of `custody`, and F783's expected failure | Sound by reading |
| The audit's cases that accept losses or demand the refusal | Sound. `withdrawal_whose_last_record_comes_back_late` still checks no numbers |
| Chaos | Sound, but wide. One loss excuses its lab for the rest of the run, which would hide K57 |
| The simulation's promises, contexts and names | Stricter |
| Its operator, and `expect_dispute` | Sound. They did not catch K60 |
| Its new excuse for a disputed receipt | Acceptable. Labs of three had it before, but it is new for labs of two |
| Its `accept_losses` | It only counts the lost removals that need an operator although all disks were kept. That falls short of the requirement, as K3's page admits |
| `mzid_calls_an_mzml_another_format`, which has other spectra for M9 | Sound |

## The other fixes after 0.3.0

A tester who wrote none of a fix judged the tests that it changed, mostly by reading.

| Test | Change | Verdict |
|---|---|---|
| The test of `replica/lag.rs` | It went with that code (G2). Two tests on real replicas replace it | The rule is stricter. **The tests are not quite:** none has a follower that makes progress and stays behind |
| `each_tools_peptides_are_read` | Its two columns name one peptide (R2) | As strict |
| Two tests of places | `KE: Kisumu` and bare coordinates gave way to inputs that name Kenya (J11) | Acceptable. `KE: Kisumu` is given up |
| `mztab_names_a_spectrum_as_the_format_of_its_run_does` | Its two files have different spectra (I9) | As strict |
| `variants_come_with_their_shift_site_and_explanations` | It names a copy of the summary (L2) | As strict |
| Two tests of `identify`'s warnings | They follow a split function | Narrower at first, and now as strict |
| Seven probes, a test of filling, and `files_in` | They pass over the mark in `log/` (P3) | As strict. The mark had weakened the promise check's inspector and custody's backups, which is mended |
| `idle_at_nodes`, `rejoining_forgets_a_block` | They pass `--add-node` or `--replace` (P2) | As strict |
| `old_lab.rs` | A start reads 256 records, and not none (N5) | **Weaker,** by the cost of that fix. No hidden bug was seen |
| `retired_deposit_returns_after_a_restore` | It empties the gateway's disk, since K3's fix hid H9 | It still fails, and its control passes |
| `superseding_drops_a_deposit_with_a_receipt`, in its new scene | It gives the number away again (K3) | Strict enough |
| `a_run_with_other_sources_replaces…`, and `among` in the verdict's tests | They expect a question (Z1) | Stricter, and sound |
| The probes of Z3 and Z6 | They pass `--replace=1`, since a bare one is now asked about (Z1) | Their fixes hold in that form |
| The simulation's `may_be_f783` | It excuses a dispute only if neither file has a receipt | Stricter than at first, but it sees only the first disputed number |
| The excuses in `simulation/lines.rs` | They were narrowed (Z3, Z6) | **Not strict enough.** They may excuse the erasing of a later revival |
| `unrecorded_old_upload_is_duplicated` | Two nodes of three may refuse the file while they wait for the third (K3) | Acceptable. That refusal comes before F312's own guard, which `an_old_upload_on_a_node_that_is_down_is_not_doubled` still tests |
| `Mesh::pause` | It waits for the stop (T13) | As strict |
| `checks/run --check` | An open bug may name a test, or say why it has none | As strict for every earlier probe. It used to require a probe |

## The fixes that came with level 16

Again a tester who wrote none of a fix judged the tests that it changed. Most probes were run on the code before and after, and the Rust tests were read.

| Test | Change | Verdict |
|---|---|---|
| The directory's tests of eras, levels, lost files and paging | A new mesh has a record of its level | As strict |
| `checks/promises/upgrade.py` | It can begin at 0.3.0 | `--upgrade` is as strict. `--upgrade-from` tries no command of level 16 before the level rises |
| `gateway_without_a_timer_answers_late` | It takes the refusal, and needs an answer once there are timers (F260) | Sound. It no longer reaches the branch of `timed_write` that has no timer |
| `frozen_gateway_answers_late` | Its scene was a suspend, and is kept as one. The name now stops all clocks (F31) | As strict |
| The probes of S14 and S10 | They accept the loss of an unconfirmed removal or a forgotten deposit | Sound. Both fail before their fixes |
| The tests of Z11 and U15 | They expect the new refusal, and all three names | As strict |
| The simulation's excuse for lost marks | Only at level 15 | Stricter |
| Its excuse for lost contexts | It knows new keys and inheritance | **Not as strict.** After any new key it excuses a context that was never sealed anew, and it accepts a rival's outranked contexts |
| The probes of F515, F516, F580, F581 and F627 | A removal may exit with 3 (K32) | As strict. Notices could now hide a return of the last four |
| The probes of P5 and Q2 | Aggregators lose their disks too, and half of the keepers keep running | As strict |
| Four tests of `custody/removals.rs` | They meet the wait for keepers | As strict. Three also require the refusal |
| The promise check | Exit 3 counts as done | Sound, since it is still held to the promises |
| The audit's `Stage.admin` | Likewise | **Rejected.** It now takes 3 only while a gateway or aggregator is out. A second reader found that still loose, since one aggregator is enough. The audit has not been run since |
| `after_batches`, and the page's tests of W3, W4, W6 and W7 | They pass over a question without peaks, and are no longer expected to fail | Accepted |
| `a_lookup_obeys_a_guarded_labs_budget_and_access_list` | Its budget is two more than its setup has used | As strict for look-ups, but **the old one was not shown to be wrong.** It failed in 9 of 136 runs on busy cores, and the charge that caused that is now [Q13](bugs/Q13-search-outside-a-labs-precursors-is-charged.md) |
| The probe of K80 | It fails only if a removal that exited with 0 is undone | Sound. It fails before its fix |
| The probe of V9 | It takes exit 3 | **Rejected,** since level 16 hid the bug. Its mesh is now founded by 0.3.0, with which the tester saw it fail before the fix |
| `heal` in the keepers' tests | It waits for the exact keys | Stricter |
| The probes of P26 and P14, and three that found their mesh with 0.3.0 | Level 16 had hidden their scenes | Sound. None now shows P14 at level 16 |
| The simulation's contexts, twice more | A context whose every copy is lost is given again. One counts as lost if a stale copy outranks it | The first is sound. **The second is weaker,** and excuses H14 and S32 |

## The fixes of parts 4 to 8

A tester who wrote none of a fix judged its changed tests, nearly all by reading.

| Test | Change | Verdict |
|---|---|---|
| `eras.rs`, `running_copies.rs` | A membership has a contact. A function was split off | As strict |
| The probe `withdrawing_a_rival_advises_erasing_the_other` | Removed, since its scene no longer arises | **Nothing as strict replaced it,** for it checked the command's wording. It has since been staged on a race's loser |
| H12's control, and two scenes that publish a rival by hand | They follow the new rules | Accepted |
| The simulation's checker | It no longer excuses doubles, but lets a replacement without a receipt be erased | Stricter on the first. **Too wide on the second** |
| `unlisted_node.rs` | It no longer requires the node to catch up | It keeps its check of safety |
| `cancel.rs`, `guessing.rs` | Smaller requests, and one researcher for three | Accepted. The second is K38's cost |
| `long_texts.rs` | Five labs no longer share a ration | **The old one was right.** That was X21. They share one again, but may wait. [A second reader](#a-second-reading-before-040) found that a little weaker |
| A test in `gateway/deadline.rs` | 2,000 hits for 4,000 | **The old one was right.** That was X20. It is restored, and its neighbour follows the new rate. [A second reader](#a-second-reading-before-040) found the first as strict, and the second weaker |
| The odd file e9, and the readings of revision 4 | e9 had pinned R17 | Accepted |
| `a_file_that_is_written_again_while_its_upload_waits_is_not_sent_in_part` | Replaced, since it required G16 | Accepted. No test now reaches B4's private copy |
| `old_mesh_is_upgraded` | It knows the added field `context_version` | Accepted |
| `test_web_help.py` | Its waits of 1 to 3 s are the suite's 60 s | Accepted. It no longer checks promptness |
| The fixtures of q-values, and an assertion each for Y10 and K31 | They had relied on those bugs | Accepted |
| The checker's excuse for a receipt that no disk has | Such a replacement may lose to its rival | Justified, but **not as strict**, since it needs no rival |
| `damaged_requests_leave_a_state_that_a_gateway_and_a_snapshot_can_hold` | It knows that the bars follow the state. It had failed on a random case | Accepted. No test sends bars through a real snapshot |
| `mztab_names_a_spectrum_as_the_format_of_its_run_does` | Its second spectrum is no copy (I13) | Accepted |
| The last test in `checkpoint.rs` | Its earlier hit is only a rival | [A second reader](#a-second-reading-before-040) found it stricter |

## A second reading before 0.4.0

A second reader, who wrote none of these changes, compared 04ac3c06 with 0.3.0. Only the probes of deadlines were run, on 0.3.0 and cfd37781 as the rows say. All else was only read.

| Test | Was the old one wrong? | Verdict |
|---|---|---|
| `directory_outgrows_any_machine` (E5) | Its figure for the snapshot was, since it took a bounded swing for growth. Its figure for the peak was not shown to be | As strict for growth. **Weaker for the peak,** which may rise once by 242 MB where it was 121, so the rise that provenance caused would probably pass. It should also keep the old limit between 0.5 and 1.5 million records. The emptied replica's limit is stricter, but its printed figure still divides by 1.5 million |
| The doctor's test in `operating/watching.rs` | It was bound to a format with one note of the level (V21) | As strict |
| `watch_never_brings_a_withdrawn_run_back` in `operating/files.rs` | Yes. It published a withdrawn run without a flag (U41) | Stricter. It requires the refusal, and then the revival by number |
| `superseding_refuses_a_valid_deposit` | Yes. It published the very file that was withdrawn (U40) | Stricter. It checks the numbers and the refusal too. The reader had no build with F445 to see it fail on |
| The test of a run in `test_commands.py` | Yes. It doubled a live run unasked | Stricter. The later assertions are the same |
| `racing_copies.rs`, `failover.rs`, `verdict/tests.rs` | No. A structure has one more field | As strict |
| `long_answer_is_cut_on_a_slow_link` | No. It moved to `kits/slow_reader.py` | As strict, with the same rates, deadlines and tries. It passes on cfd37781, by three refusals |
| `frozen_gateway_answers_late` | In part. It left the boot clock running, which is a suspend | As strict. It fails on cfd37781, as expected. The old scene is `suspended_gateway_answers_late`, which fails on 0.3.0. Its one run on cfd37781 could not be staged |
| `gateway_without_a_timer_answers_late` | Yes. It needed an answer without a timer, which the fix refuses | As strict. It fails on 0.3.0, with 200 after 1.52 s, and passes on cfd37781 |
| `runner/catalogue.py` and `command.py` | No | As strict for the probes of 0.3.0: none has left CI. But `[slow]` keeps 114 newer probes that must pass out of CI, 18 bugs give a reason in place of a test, and `--controls` misses 22 probes whose control is the variable `CONTROL` |
| `.ci/run` | No | **Weaker.** The upgrade with mishaps moved to `.ci/rest`. It should move back |
| `promises/upgrade.py`, `__main__.py` | No | As strict with `--upgrade`. `--upgrade-from` is new, and tries no new command or option |
| `promises/old_records.py` | It is new | Sound. It leaves out a replacement that has no context |
| `promises/limits.py` | In part. A revocation may now exit with 3 | **Weaker.** It takes 3 from `add-researcher` too, and before its own fault has begun. It should take 3 only from the revocation, and only while a node is out |
| `next_level/example.py` | No. It follows renamed code | As strict, but **by reading it cannot compile since e4f73c5e.** Its `decode` must now return `io::Result<Result<Applied, &[u8]>>` |
| The audit's `curator.py`, and the case in `numbers.py` that renumbers | Yes. They expected a lab to go on unasked after a loss (K3) | As strict for removals. **Weaker otherwise:** every loss is accepted until the case ends, so a false one would not show. That should end once the staged loss is accepted |
| `restore_amid_deposits` in `numbers.py` | Yes. It had two nodes that had just started give a number alone | As strict for the numbers. Any failure passes for the new refusal, even a 500 |
| `harness/operated_mesh.py` | Its backup could meet a draft, which a replica deletes at its start | As strict. The new options are off by default |
| The four tests of `overload/aim.rs` | No. They went with their rule | As strict in what researchers see: four expected failures now must pass, and five faults are tried at twelve loads. `an_aim_that_a_fault_has_lowered_begins_no_new_cut` no longer has a rule to switch off |
| `gateway/deadline.rs` | No | The assertions of 0.3.0 are all back. **The newer test of a slow link is weaker than its first form:** it refuses 30 MB at 20 s, and no longer at 60. That is X20's cost. The case of 60 s should stay, as an expected failure of D5 |
| `expect_dispute` in `two_histories.rs` | Not shown | Stricter in that both files must have a number. **Weaker in that it always claims a lost disk,** which excuses lost promises in two cases of the deposed leader's test that lose none. It should assert that the kept receipt is still there at the end |
| The operator's test in `two_histories.rs` | Yes. Its operator knew more than a real one (K2) | **Weaker.** File 3 had a receipt for number 2 in both histories, and now gets 3. It can be as strict only if `lab settle` shows the later receipts |
| F783's expected failure in `two_histories.rs` | Its scene is mended | As strict. The old scene must now pass, and a harder one fails |
| `long_texts.rs` | No | The same assertion. **A little weaker,** since the replies may wait 1 s, in a loop of the test's own. A test of the leaf's `admit_later` would close that |
| `storage/owner.rs` | No. A function takes the ledger | As strict, with two more tests |
| The last test in `checkpoint.rs` | It was too narrow (U61) | Stricter. The lab must count although its hit is not kept. It has no line of 0.3.0, which lacks the list of labs |

Three tests that were called weaker above still are:

- **`replica/lag.rs`:** its successor should send many small entries faster than the thin link carries them, and assert that the follower's revision rises while it stays unwell.
- **`old_lab.rs`:** a start can read no record again only if the running hash covers the readings, and until then the test should also bound the old scene, whose ledger has no `Agreed`.
- **`simulation/checker.rs`:** a replacement should enter `contested` only once a rival was sent for the same deposit, or that deposit was asked to retire, also when its receipt is lost.

Since that reading, `example.py` compiles again, and `--controls` runs those 22 controls. The other mends were not made.

## The last fixes before 0.4.0

Each was judged by a tester who had not written it.

| Test | Change | Verdict |
|---|---|---|
| `directory_outgrows_any_machine`, again | It also judges its last million records alone | Accepted. As strict about lasting growth, but looser for one rise between 0.5 and 1.5 million |
| `a_lab_that_could_not_vouch_is_asked_alone` | Its second lab only gains a deposit | As strict. The old one demanded G32 |
| The simulation's checker of contexts | A replacement might inherit after any lost disk | **Rejected, and undone.** It excused G30 and G37 |
| `a_library_is_synthetic_only_if_all_its_rows_are`, and the probe of X33 | A new field, and an empty context that is left out | As strict |
| The finder's probe of P70 | Two others took its place | **Rejected.** They passed while the answer was wrong, so P70 is open. The finder's probe is back as its expected failure |
| `a_run_that_is_not_synthetic_loses_that_origin_and_no_other` | An upload must omit `origin`, and not empty it | Justified, since the old one demanded X42. **Not as strict,** so X47 is open |
| The probe of Q11 | `old_lab_leaves_numbers_unguarded` has its open part | Accepted. No probe stages a mesh that stays at level 15 |

## The redesign of replacements, and the promise check's limit

A tester who had written none of it read each change.

| Test | Change | Verdict |
|---|---|---|
| The promise check's limit | It is measured again, and was held against the one before | **Rejected, and mended.** [Each limit is now held against the first](promise-checks-limit.md), and the last episode gets one too. The 35% is the old rule's half of 70% |
| Its rule for an answer with a kill's stamp | It is not called late | Accepted. It covers only stamps within the kill of that gateway |
| The simulation's model of chains | It requires exactly one reading, unless a disk was lost and the directory restored | Stricter. The old one excused a gap in an answer after any restore, and a double until the end |
| The simulation's scenes of lines | New scenes for the states that remain | Accepted. No scene was left to check that two nodes have saved the retirement before a replacement's receipt, and one does again |
| `a_replacement_under_way_is_called_off_by_keeping_its_deposit`, `a_lab_that_missed_the_directorys_last_words_hears_them_from_a_gateway` | They follow the new order of steps | As strict |
| `a_node_that_cannot_place_a_notice_retires_nothing_and_does_not_vouch` | It starts with no retirement | A little looser: it no longer shows that an earlier retirement stays |
| `withdrawing_a_rival_advises_erasing_the_other`, and two unit tests | Deleted | Accepted. A loser gets no number, and a scene keeps the rivals of earlier releases |
| `half_done_replacements_are_upgraded` | It looks under `set_aside` | Accepted. It no longer asks which deposit the file replaces, which is [W224](bugs/W224-adoption-withdraws-a-deposit-unannounced.md) |
| `two_replacements_get_receipts` | It repeats a plain deposit after a 503 | As strict about G41. **The retry hid [W223](bugs/W223-needless-refusals-around-replacements.md),** which has its own probe now |

## The other redesigns after 0.4.0

Each verdict is by somebody who had not written the change. Most changes follow a rule of behaviour that changed on purpose.

| Tests | Change | Verdict |
|---|---|---|
| Of copies, in `custody/`, `operating/`, the watcher and seven probes | A part of a live deposit is asked about, a withdrawn scan needs `revive`, and tests that reused one scan have several | As strict. The race across two nodes had been dropped, and is back. **The test of new heights lost its accepting control** |
| Of unnumbered files, the tip and the sealing keys | The client retries where the lab used to finish an upload. A restore of a whole machine deletes the tip too | Accepted. The simulation allows 15 s more after an adoption with a lost context, and no longer counts a loss that a tip has shown |
| Of moves, and of P55, P61 and K34 | A change may be refused until the old machine is shut out | As strict |
| The probe of V10 | The sheet may fail loudly, and the token stays dead | **Weaker,** and accepted |
| The thin-line probes of V9 and K93, and the audit's grants | They ran at the newest level, and always passed `--lift` | **Rejected, and mended** |
| `under_one_in_a_hundred_true_matches_is_left_out` | 1% of all labels became 1.25%, and 0.25% of those without the motif NG | **Looser in total,** and accepted: 53 of the 62 that are left out have NG, and are probably deamidated |
| Of `policy block`, USIs and the page's saved answers | `--ahead`, public collections, and a result that outlasts a reload | As strict |
| `chaos` | After a loss, its operator answers `revive=0` for a withdrawn file of which only the hashes are left, and withdraws it again | Accepted. The lab rightly refuses that file now, and the final checks are the same |
| 99 probes that copy a node's folder | They leave out a draft that the node renames meanwhile. One could not be staged by that race | Staging only, and no second reader |
| 24 probes that ran 0.3.0 beside a newer release | Deleted. Three new probes show the refusals with the real binary | Only their list was checked |

**Nobody else has read these:** the probes of old data, which now stop the mesh before they upgrade it; the Rust tests that went with the guards for 0.3.0, but for those in `names.rs`; the deletions of resealing;
the new staging of S0's probes, of three probes of `peers` and of the probes that CI's first runs found unstaged; and the stricter forms of T4, T6 and T8.

## From the witnesses for restarts to the sightings

A second reader, who wrote none of them, compared every test that lost a line between 936c44f8 and 6bac8522. Those that are not listed only gained cases, or follow a renamed function or a new field.

| Test | Change | Verdict |
|---|---|---|
| `the_revival_of_a_reading_that_was_never_searched_leaves_no_earlier_one` | It retires the earlier deposit itself (W240) | **Weaker, and mended.** Nothing tried the revival while that deposit is live. It is refused, and the test now requires that |
| The simulation's excuse for a withdrawn run's file that stays | It is new, for [an inherent limit](../docs/reference/inherent-limits.md) | **Too wide, and mended.** It asked the machine under test whether the file names a deposit. It now asks the directory's records |
| Its excuses for receipts behind a lost replacement, and for a withdrawal whose marks are lost | They are new | **Weaker,** and accepted. Each needs a lost disk, and the first also a lost tip or a reported loss |
| Its excuse for a run with no reading | The lab must have reported that loss | Stricter |
| `a_batch_with_little_time_asks_all_labs_at_once` | It asks for 11 hits | **Weaker, and mended.** It tries a standard search again too |
| `busy_labs_all_wait_for_the_wave_with_or_without_guesses` | A small batch waits too, on purpose | **It had lost its check of the wait, which is back** |
| `a_wave_is_urgent_if_it_is_small_or_is_waited_for` | A wave of 250 that is waited for is now urgent | Accepted. The default wave has grown past the old limit of 32 |
| `among_idle_labs_no_batch_takes_longer_than_its_farthest_lab` | It begins after 20 batches | Stricter: every later batch must be quick, and not only the second hundred |
| `each_deposit_is_read_once_and_the_tables_stay_few_and_small` | 22 bytes a spectrum for 13 | **Looser,** and accepted as the cost of W260 |
| `restore_directory` in `harness/operated_mesh.py` | It also takes a replica that waits for the keepers | As strict. Such a replica used to pass for healthy (W301) |
| `nameless_entries_crowd_matches_out` | The warning names the lab in other words, and the endpoint is asked too | Stricter |
| The directory's `random_faults.rs` | Each seed runs with and without witnesses | Stricter. The old runs draw the same faults |
| The index's `exactness.rs` and `extremes.rs` | Half of the random queries have bars, and the damage has a stream of its own | As strict |
| K21 in `bugs.toml` | An open bug became a limit | It never had a test |
| `the_disk_of_one_aggregator_gives_a_revoked_lab_back`, just after | It waits until the leaf has saved a later revocation | As strict. The old wait was met before the lab's revocation had come, and the assertions are the same |

## From the sightings to the quick deposits

A second reader, who wrote none of them, compared every test, probe and checker that changed between 6bac8522 and eca6131e, by reading alone. No limit, deadline or range of seeds was eased.
Those that are not listed only gained cases, moved with their code, or follow a new field or variant.

| Test | Change | Verdict |
|---|---|---|
| The lab simulation's schedules of replacements | They send [the real request](a-million-schedules.md) | Stricter. The workload has changed, so a seed now gives another schedule |
| Its excuse for a withdrawn run's file that stays | It now also excuses that file's context | **Weaker,** and accepted: a context stays only with its file. The inherent limit had not said so, and now does |
| Its excuse for a listed context that is gone everywhere | It compares whole versions, with their authors | **A little weaker,** and accepted. Another node's lower version of the same count no longer counts as a copy. It still needs a lost disk and a restore |
| Its check that a withdrawn run stays gone | It ends for a run once the lab has reported that removal as lost | **Weaker,** and accepted. It needs a loss, and the lab is `damaged` until a curator decides. A removal that is reported and that nobody made now fails |
| Its operator | It adopts nothing if that would double a run | **Weaker,** and accepted. The curators' API asks about that, outside the machine, and `an_adoption_doubles_no_scan_unless_it_goes_beside_it` tests it. No schedule tests that guard |
| Its check that a reading gets its own receipt | It ignores which deposit the reading replaces | **A little weaker,** and accepted. The machine now chooses that link |
| Its check of the 9 s of grace | It is skipped at a node that has had a notice | As strict for the older plans, which send none. **No schedule checks the grace after a notice** |
| Its reads of the directory | Every other node is not told whether the lab was confirmed, as with a replica of 0.4.0 | New cases |
| CON-4 in the promise check | It excuses the context of a deposit if a replacement of it went to a node of 0.4.0 and got no receipt, and the lab had such a node in the last 20 s | **Weaker,** and accepted. It is a fault of 0.4.0, and the check applies again once the lab is upgraded. Until then a withdrawn context can stay on a disk |
| `old_records.py` | It takes only runs whose second replacement has a context too | The old one was wrong: it told the lab to inherit nothing, and expected an inheritance. A second replacement without a context is no longer tried there |
| `planted.py` | It looks for a fit answer in all files, and not in six | As strict. Every breach must still be caught |
| The promise check's deposits | Some end with unidentified spectra | Stricter. The old entries and their seeds are the same |
| `displaced_file_revives_a_run` (W340) | Its scenes use a converted run, and a plain library must now be adopted beside a live copy | **Reversed for a library,** and accepted. The old scene contradicted F446's probe, which is unchanged. So a restore can double a library's scans, as a plain upload can. The scene with a withdrawal runs for both |
| `archive_goes_in_by_one_command` (W410) | It expects two hidden notes | As strict. The same four files are required, and no other |
| `a_bar_whose_hit_is_retired_or_lost_hides_nothing` | It sends no guesses, and counts the bars | Stricter. With guesses its batches had no bars |
| The search simulation's replies | Every other link packs them into bits | As strict. Both forms are tried |
| `families.rs` and `real_replicates` | Their sizes follow the least size of a family, now 384 | As strict. Both sides of the limit are tried |
| `sightings_equal_brute_force`, and the damage to a log's blocks | They have unidentified spectra too | Stricter |
| `an_adoption_that_is_refused_accepts_no_loss` | It waits for the deposit to be searched | The same assertion, and one more condition. It no longer shows that the command returns only once the deposit is listed |
| `the_disk_of_one_aggregator_gives_a_revoked_lab_back`, and the four that are mended above | See above | Read again. As strict or stricter |
| The files of `identify`'s folder | Three more | As strict |
| `test_the_counts_of_another_era_hold_if_a_gateway_says_so`, and the page's run across a restore | A proxy answers in place of a patched method, and the page's engine is awaited | The same assertions |
| `test_the_package_writes_the_commands_folder_and_has_its_tables` | It no longer compares `mergeable.jsonl.gz` byte for byte | **Weaker,** and the commit gives no reason. The next test merges the package's file with the command's, and compares the table |
| `plant-bugs`: the overtaken withdrawal and the single inheritance; `switch-off-rules`: a path that is tried again | Their code changed | The same mistakes. They were not run |
| The wire samples of level 16 | A backlog's `busy` is now `line_lag`, with the same bytes | **The test had been right.** The field's meaning had changed within a released level, so the busy share of an aggregator of 0.4.0 passed for a lag. `an_older_aggregators_busy_share_is_no_lag` comes with the fix |
| The probe of U30 | It holds the last batch back by its size, and not by its place among the requests | As strict, by somebody who did not change it. A batch that the page has split would be held too, and the scene then fails to be staged |

## Deletions since 0.4.0 that had no second reader

The reader wrote none of the product. Each old test was compared with those of 5097b25a, by reading alone.

| Test | Change | Verdict |
|---|---|---|
| `verdict/tests.rs`: `the_loser_of_a_race_replaces_the_winner_only_by_its_number` | Deleted | Accepted. A loser no longer gets a number, which `of_two_replacements_one_is_saved_and_the_other_leaves_nothing` requires |
| The same file: three tests of what a number or a name may replace | Deleted, since `judge_copies` now decides that by scans | Accepted. `a_number_withdraws_no_other_run`, `shared_spectra_or_a_shared_name_alone_replace_nothing` and `a_run_with_other_sources_replaces_the_deposit_that_has_its_spectra` try it on processes. A lost deposit now needs its digest, which is stricter. **A little weaker** in one case: we found no test in which two deposits both have the upload's scans and name |
| The same file: its two other tests | They follow the new verdicts | As strict |
| `operating/names.rs` | Two tests and two assertions about what 0.3.0 can read are gone, and so is the one in which its invitation works | Accepted. That release is refused now, and a new test requires that its invitation replaces no key |
| `half_done_lines.rs`: 15 of its 21 scenes | They went to `earlier_replacements.rs`, `replacing.rs` and `set_aside.rs`, mostly under other names | As strict for the states that remain. `a_replacement_overrules_no_keeping_that_its_sender_has_not_seen` kept its name and only asks for the link, but `a_replacement_that_began_before_a_removal_or_a_keeping_is_refused_and_erased` plays the scene |
| The same file: two scenes beside a running node of 0.3.0, and one of the notes on sources | Deleted | Accepted. Neither exists now |
| The same file: `a_revival_by_030_inherits_no_context`, `a_deposit_that_has_outlived_its_replacement_is_like_any_other` and `an_abandoned_replacement_of_a_kept_deposit_inherits_until_it_is_published` | Deleted | **Weaker.** Only a folder of an earlier release can hold these states. Scenes still check which of those deposits are searched and can be withdrawn, but not their contexts, or that an upload is compared with them |
| `check_a_lab` | It takes a `Room`, and lets a merge fail with `NoRoom`. Every third seed sorts in small runs | As strict for answers, with more cases. The old run has no limit on its room, and would now pass if a merge claimed to lack some. Other tests require their merges to succeed |
| `plant-bugs`: an outline of an earlier era, a pin of other files, and a retirement without its replacement | The same three mistakes must now fail a scene or a unit test, and no longer a random schedule | As strict for those mistakes: each test must fail by name. **They no longer show that random schedules reach such states,** so a million clean schedules say little about them |

## Before the release of 0.5.0

| Test | Change | Verdict |
|---|---|---|
| `test_the_package_writes_the_commands_folder_and_has_its_tables` | It compares `mergeable.jsonl.gz` again, unpacked | Stricter than before this change |
| `damaged_requests_leave_a_state_that_a_gateway_and_a_snapshot_can_hold` | It imitated a snapshot, left the settlements out, and so failed on a new seed. It now writes and reads a real one | Stricter, by a second reader. It also tests the real encoder |
| `departed_lab_gives_a_receipt` | It waits for the keepers' seats before its backup. It failed once in a crowded run, and in none of 96 repeats. We infer, and did not see, that its backup came before the first panel | Narrower by one case, which `removals.md` excludes, and otherwise the same. **The cause is unproved.** The second reader sees one more way to such a backup, which the wait does not close: the probe copies the running replica 0, which may be a follower that lags |
| The property tests in `.ci/run` | They get one seed there, and new ones in plain `cargo test` and once a week | The same assertions, on fewer cases over time. New cases now depend on the weekly run |
| `snapshot_stalls_directory_with_one_down` | Each deposit has a spectrum of its own. They had all been one scan, which the lab refuses after its withdrawal | The same assertions and load, by a second reader |
| `old_mesh_is_upgraded` | It passes over three new fields, if they have the values that old data must get | As strict, by a second reader. Any other value of those fields still fails |
| `released_folders_open_whole` | In the folder of the first release, it withdraws by digest. Since W485 a bare number gets 428 there, as that release kept no ledger. All later folders still withdraw by number | **Weaker** for that folder, by a second reader. It follows a change of behaviour, which errs on the safe side and is in the guide |
| The runner's tests of the known issues | They follow the generated page | Stricter, by a second reader. Every earlier disagreement is still tried, and two more |
| `nodes_of_a_dropped_release_are_refused` | Its old nodes lose the `[tuning]` that the new `up` had written. They had stopped at an unknown setting, before they could be refused | The same assertions, by a second reader |
| The simulation's plan with the earlier release's tails (W485) | Its deposits have the revision of 0.2.0, whose leaders wrote such tails. The seed that failed still fails without the fix | Narrower, and right, by a second reader: only a leader of 0.2.0 wrote such tails, and no later lab works beside one |
| `plant-bugs`: a peer that has just started and stands in for the third node | The same mistake must now fail a scene, and no longer a random schedule, since 300,000 of those had missed it | As strict for that mistake, by a second reader. It no longer shows that random schedules reach such states |
| Two helpers in `two_histories.rs` | They wait for the same record, also if a deposit comes before it | As strict, by a second reader |
| The upgrade with mishaps, from the real 0.4.0 | A machine of a wholly upgraded lab comes back with 0.4.0 after level 17, and had to refill. It cannot, since the log has format 4 by then, and the guide says that it cannot go back. It must now name the step, serve for 20 s under all rules, and refill once it is upgraded. With the made-up level nothing changes | **Weaker,** and accepted by a second reader. Such a node no longer has to refill under 0.4.0, which the guide never promised. Every rule on answers still applies while it serves |
| The promise check's scorer | It finds the pairs of peaks by bisection, which is five times as quick for spectra of 50 peaks | The same hits as a second scorer, which was written from the contract and passes its worked cases, for 560 queries with seven sets of options |
| `limit_is_lowered` in `full_lab_says_so_and_recovers` | It required a node with too little memory to be missing from answers. It must now be covered, [from the disk](outgrown-index.md), under the same limit and with the same check of its peak | Stricter, by a second reader. The hits are compared in `outgrown_lab_goes_on_searching` |
| The simulation's model of `CheckIndex` | Seed 32,057,568 of the plan with several readings failed, since the model lacked G18's fix: the real driver also compares each layer's own digest of its entries (`has_indexed_other_reading`). The model now does so too, but only in a lab that has lost a disk. The checker is unchanged | Sound, by a second reader. The model does no more than the driver. It no longer stands for a layer of 0.3.0 in such a lab |
| `chaos`, where its operator revives a file after a loss so as to withdraw it again | It named the new deposit by the hash of the file, and rightly got 412, since a revived file has a later digest. The lab then counted as never recovered (seed 81001). It now uses the digest on that receipt, for that file and number alone | As strict, by a second reader. The withdrawal still names a digest, and must succeed |
| The promise check's `second_process` | Its ports are chosen when it starts. Another mesh on the machine had taken the fixed one, and its 200 read as two nodes on one folder | The same assertion, by a second reader |
| The parts of the promise check, in `.ci/rest` | Their nodes get eight cores and not four, which the curators' fixed load had filled. The check had always asked for ten cores in all, and got eight. Its loads are shares of the limit that it measures | **Easier,** and accepted by a second reader: twelve cores where its manual asks for ten. No limit or rule has changed |
| The tests of ticks and of shedding | They first put the ticks under load, and give each offer its size | The same assertions, by a second reader |
| The simulated operator's adoptions | Seed 33,054,371 of the plan with copies failed. The operator had adopted a copy of a withdrawn scan, about which the curators' API asks first (`curators/adoption_questions.rs`), and the checker blamed an upload of that file which was under way. The operator now adopts no such copy, as was already so for runs. The checker is unchanged | Narrower, and right, by a second reader. The API asks in that case, so the simulation no longer covers a curator who then insists |
| The simulated operator's lost contexts | Seed 43,034,323. A tip named a confirmed correction, and the disks had only a failed one with the same count and a higher author. The operator took that for a copy, and did not give the context again. A copy must now be that very version, marked as copied or not, or a higher one | The operator helps in one more case, in which no disk has the correction. The lab must still say that it is lost. **A little weaker,** and accepted by a second reader. It still needs a lost disk and a restore, and a correction that only the tip has must now be reported |
| The simulation's possible contexts | Seed 43,399,628. Without a lost disk, every deposit had to have a context that some upload gave. But an upload that names a deposit gives none, and is a first reading if a restore has undone that record. "No context" is now possible for a file that came so, until a context of it is confirmed | As strict for every other file, and for every confirmed context, by a second reader. **A little weaker** in one way: it takes the machine's word that the upload replaces nothing, so a machine that overlooked a predecessor would no longer fail this rule |
| The promise check's rule for a lab with one sound node (LIV-3) | It owed every such lab. Since W230, a node that has missed a change of policy is `behind` until a peer brings it, as `access.md` and the contract say. A lab is now excused only if one of its nodes has a fault, and each of its sound nodes was unreached by a change and has not had 5 s since with a peer that has it. Any reason is excused, since the node with the fault may give it: one that woke was `overloaded` in both runs that met the case | **Weaker** by that case, which the documents require. Three planted breaches hold its edges: a fault that parts no peers, a node that was reached, and 5.1 s with its peer. Accepted by a second reader |
| The promise check's rule for omitted lists (COV-3) | Any `retired_omitted` was a breach, since no run was to retire over 10,000 deposits. With twelve labs, part 6 does so after 470 s, and the check then took every such deposit for searched. Its clients now fetch the lists, and all rules judge the answer with them. An omission is a breach unless there are over 10,000, and so is a wrong count or a list that no gateway gives | The old rule contradicted the contract. As strict below 10,000, with three more planted breaches. Beyond that, the hits of an answer whose list a fault has lost go unjudged, and over 1% of those void the run. Accepted by a second reader |
| The promise check's first deposits | The labs are filled side by side, and no longer in turn, which took five minutes of part 4 | The same files and rules |
| The upgrades in `.ci/rest` | They get new seeds. That to the made-up level, with mishaps, runs among the other jobs on eight cores, and no longer first on all | The same rules, on fewer cores |
| The simulated operator, after an ordinary restore | Seed 43,908,723 of `several_readings` failed one second after the faults. A node that was cut off from its peer had declared a dispute, and it ends that by itself 1.9 s after the faults. The operator now settles nothing there, and the schedule fails if the dispute lasts 6 s | **Weaker,** and accepted by a second reader. A dispute of up to 6 s now passes, in which the lab is missing and says so. No operator helps, and the other rules apply meanwhile |
| The simulation's check of copies | Seed 43,694,931 blamed an upload for the record of an adoption. An upload does not count for a record if its node has begun to adopt that file, and has not compared the upload since | Narrower, and right, by a second reader: the record is the adoption's. A later rule fails an adoption that revives a withdrawn scan unasked |
| The simulation's model of a fetch | It first holds the log's file against the record, as the driver now does (W553) | Sound, by a second reader. The model does no more than the driver, whose own step no schedule tests |
| The simulation's check of withdrawn runs | Three excuses, each only in a lab that has lost promises. A withdrawal is lost once no disk, tip or directory has its own mark, where another history's like marks used to count (seed 50,102,755). A revival's loss counts as reported if it was open already (50,214,749). A file that no disk had at the withdrawal may stay, if it is retired or an unnumbered revival with an open link (50,219,059). All three seeds are of the new plan with abandoned histories, and W495's scenes and plant still fail without its fix | **Weaker,** and accepted by a second reader. Each needs a lost promise. The third keeps a withdrawn run's file on a disk, unsearched. Its case of a revival is a new inherent limit |
| The simulated operator, in a dispute | After 30 s it keeps the directory's file, if every peer has another than the node. The lab refuses the other side then, and says so (W555) | **Weaker,** and accepted by a second reader. It needs a lost disk or tip, and a dispute that 30 s of asking for the other side have not ended |
| The simulation's contexts after an accepted loss | Seed 51,137,349 of the plan of W570. The curator accepted the loss of a deposit whose file no node had, so its context was erased, as the guide says. The file was then sent without one. "No context" is now possible again from such an erasure on, if no loss is open then. That holds also if a full disk keeps the node from saving it (seed 61,010,482) | Weaker for those files alone, and no stale context passes. The seed of W570 still fails without its fix. Accepted by a second reader: it needs a lost disk, a lost receipt and no open loss |
| The simulation's files that a withdrawal may leave | A file counts as having been on a disk at the withdrawal only if it had the same link then | **A little weaker,** and accepted by a second reader. Another reading under that digest is another file, and the excuse still needs a lost promise |
| The simulation's check of a run with a receipt | In seed 52,025,129 of the plan with abandoned histories, the operator kept a history without the run, which had been withdrawn. Its records rightly got no new numbers. A run may now lack any record if a settlement has taken its receipt's number and a curator has withdrawn it, as was so for single files | **A little weaker,** and accepted by a second reader. It needs a settlement, and a curator who asked for that withdrawal, which need not have been confirmed |
| The audit of removals, after a restore while the aggregators are stopped | It wanted 200 from each replica's `/healthz`, which is now 503 until keepers have reached it. Fourteen cases failed by that alone. It also takes the reason that names the keepers, which only a leader or a follower gives. A fifteenth case wanted an open directory while all keepers are cut off, and failed on 0.4.0 too. It has the same rule now | Accepted by a second reader. It follows W301, under which such a replica no longer passes for healthy. The fifteenth case is **weaker** by one demand, which the contract's section 7 forbids |
| The control of `adoption_withdraws_a_deposit_unannounced` | Its file shares a scan with the live deposit, so the adoption now asks. It answers `--beside=1` | The same assertion. The probe itself is unchanged. Accepted by a second reader |
| The control of `replace_with_a_corrected_flag_replaces_nothing` | A withdrawn scan now needs `--revive`, which it gives. One of its two files is now refused for its ions, and must then have no hit. The other must be taken | **Weaker** by that file, which the probe itself no longer gets past either. Accepted by a second reader |
| The control of `true_variants_of_minus_one_dalton_are_refuted` | It failed on 0.4.0 too, with the same 166 of 201. A shift of 14 often has explanations at several sites, and the guide calls such a row confident only if the ions prefer one. It now counts the rows with one site, of which 162 of 169 are confident | **Narrower,** with the same 90%. The filter was chosen after the failure. The probe itself is unchanged. Accepted by a second reader |
| The control of `copy_of_an_unconfirmed_upload_doubles` | It waited for the failed upload to be searched, which is now set aside until a command asks for it. It waits for the lab's other deposit | The same assertion, and the probe itself is unchanged. Accepted by a second reader |

## After 0.5.0

| Test | Change | Verdict |
|---|---|---|
| The runner's tests of the known issues | The README's list and the journal's index are now written, so the tests write them and then change one thing | They check the same disagreements, and what is written |
| `run_cases.py` | The probes of FI1 to FI11 import it, so its last lines run only when it is the program | The same cases and verdicts |
| The lab simulation's `drop_lost_promises` | A disk counts as the holder of a receipt or a withdrawal only if it got that after the directory last gave the number, or last searched the file | **Eased.** It went by digest, so an abandoned disk with another reading counted as the holder of a later promise |
| Its `is_spared` and `note_reported_revival` | They take a lost disk and a restore for two histories, where they asked for a lost promise | **Eased.** A history without a receipt left that count at 0, so a lab that was rightly `damaged` failed |
| Its operator, in `accept_losses` | It adopts no files if one is of a withdrawn run | **Eased.** The real API asks for `--revive` there |
| Its operator, in `does_directory_keep_more`, and its administrator | The operator also knows the readings of replaced runs' receipts. The administrator is refused as by the real leader (SU3) | They follow the product. No check changed |
| Its checks of readings and of contexts | A lab at rest must search the reading of each standing receipt, and a lost context is promised again once it is corrected | Stricter |
| `a_replacement_can_be_undone_and_a_revived_file_is_withdrawn_by_its_new_digest` (TC1) | The first digest now gets 409 and leaves the revival, whose own digest then withdraws it | The old one required the bug. The last assertion is the same |
| `the_command_is_asked_about_any_scan_of_a_live_deposit_and_plain_http_is_not` | It no longer demands that plain uploads leave no `hashes/`, since their receipts need that (JN13). A new test demands it of generated deposits | Narrower, by design |
| `a_run_whose_hashes_are_gone_is_asked_about_until_it_is_shown_or_waived` | A library passed although hashes were lost. It must now be asked, and pass with `new=true` (TO5) | Stricter |
| The unit tests of spectrum hashes | They use the streaming interface. The tables may take 32 bytes a spectrum in place of 22, for the fine hash | The same verdicts, and the three old hashes keep their values |
| The curators of the promise check, `chaos` and `bench mesh` | A lab that loses its disk between a withdrawal and the saving of its hashes now asks about every file (TO5). The first answers that doubt with `new=true` only at a lone node to which a fault has given an old or empty disk, and records it. The others send `new=true` only when they revive a file | It answers no question about a shared scan. The files are unchanged. The tester of the fixes of copies found the first form too wide, since it answered at any lone node and would have hidden TH2. The narrower one has no second reader yet |
| `blib_loses_its_write_ahead_log` | Its writer moved to a kit, which the probe of M6 shares | The same scene |
| `test_study.py` | Its runs with a FASTA file get `--look-up-proteins`, as section 11 of the contract asks. A merge without a look-up now lists every protein, so that test checks their reason | The same states |
| Two tests of `test_sightings.py` | One of their three spectra has too few peaks. They wanted "no covered lab has seen it" and no warning for it, which is US10. They now want the new words, once | No other warning is allowed |
| The example `error_rates` | It gave an empty background to switch `no_background` off. It now gives the samples' other peptides | The same proteins and counts |
| The simulation's `answers.rs` (four scenes), `set_aside.rs` (one), `two_histories.rs` (`expect_dispute` and three scenes) and `lost_replacements.rs` (one) | A file that has lost its number is set aside, and the scene asks for its adoption (W572, section 11 of the contract) | The same files must be searched in the end. One scene no longer fixes the adopted file's number, and two require the files to stay aside |
| The simulation's operator | After a settlement it adopts the receipts' files that are set aside, as `lab settle` now says | The check that a settlement drops no receipt is the same |
| `displaced_file_revives_a_run`, `superseding_drops_a_deposit_with_a_receipt`, `two_histories_dispute_a_number`, `displaced_library_is_searched_beside_its_copy` | They ask for the adoption that the node made by itself | The first now forbids every unasked adoption. The others keep their last assertions |
| `a_response_that_no_socket_holds_is_cut_short_rather_than_finished_late` | Replaced by `a_response_that_has_been_begun_is_finished`, since no answer is cut now (D5). The test of one write now blocks the server while it reads, and that of `caller.rs` checks only the start | The opposite rule. What it leaves is GA1. The tester of these fixes found the tests of `net` as strict or soundly eased |
| The tests of `gateway/deadline.rs` | An answer beyond its socket is now refused with any deadline, so one assertion is reversed, and one test times the longest answer that is allowed. The test of 930 and 975 ms has no round trip now, and a new one has the figures with one. The test of round trips counts from the last start of a short answer, since there is no last write | As strict, for the new rules. The tester of these fixes agrees, also for the test in `caller.rs`, `answer_is_cut_on_a_new_connection` and the testbed's tests |
| The probes of slow links, and `slow_lab_makes_every_deadline_too_short` | Their controls needed an answer of over 1 MiB from a small socket. The first now has 60 spectra, and a refused batch must be answered whole at the size of `fits`. The other has `k` = 35 in place of 50 | The same verdicts, on answers that are still allowed. The tester of these fixes found `slow_lab…` soundly eased. **The probes of slow links hid a fault:** their full batch is always refused now, and lateness was unchecked. Each now also reads an answer that is begun, and the lateness is [GA3](bugs/GA3-slow-reader-gets-the-rest-late.md) |
| `starved_gateway_misdates_requests` | Its scene counts as staged if answers come within 300 ms of the deadline, and no longer 150, since the margin now follows the lag | The same verdict. The wider margin could hide a misdated request, so a unit test checks the date. The tester of these fixes found it **weaker:** it can hardly show misdating any more, which is [GA7](bugs/GA7-probe-hardly-shows-misdating.md) |
| `a_gateway_counts_waits_partial_answers_and_refusals_and_names_nobody` | Three waits may add up to a second more than the test's own clock shows. A request now counts from the start of even a short pause, and on busy cores the test failed by that | **Weaker** by that second. The tester of these fixes found that sound but generous |
| The promise check's rule for late answers (TIM-1) | A late 200 fails the short check too, unless its connection ended or a core stood still (JN52) | The tester of these fixes found **both excuses too wide,** which is [GA6](bugs/GA6-promise-check-excuses-late-answers.md) |
| `an_answer_is_not_begun_after_its_deadline_less_its_way` | Its caller is made by a helper, which the test of TL4 shares | The same values and assertion |
| `a_name_follows_the_account_and_never_the_address`, `only_the_list_or_the_claim_admits` (AS2) | An owner with another name's listed address is now refused, which a new test demands | The old one required the bug |
| `test_a_revoked_person_cannot_log_in_again_even_after_a_restore` (LG1) | A token by hand no longer lets the account log in. It must be refused, and get in once it is listed | Stricter |
| The probes of OP5, OP12 and OP14 | Their setup revokes the harness's researcher with `--email`, since that now exits with 3 otherwise (JN25). That of OP14 repeats the commands from `admin log`, as its promise says, and not as typed | The same assertions |
| The probes of AS1 and AS8 | The first names the setting that stands for Google's issuer on loopback. The second runs `unbind-account --all`, where it tried `--replace` | The same assertions |
| `test_a_claim_gives_no_second_name_to_somebody_whom_a_sheet_has_named`, and the restore test | A claim is refused with the name of its address, which the directory now knows. The sync exits with 3 for the researchers of `up`, who have no address | The same refusals, and the warning is checked |
| The probe of Q13 | The contract now charges by bins. It demands a charge for each window that touches the bin, and none for the others | **Weaker** for windows between the bin's edge and the precursor, by decision |
| `only_a_public_usi_leaves_a_lab_and_none_if_the_curator_says_so` (JN24) | Its uploads ask with `--keep-usi`, and a further one that does not must show no USI | Stricter |
| The directory's tests of levels and bars | They use levels 17 and 18, and both dropped levels | The same assertions |
| The promise check, with `--upgrade-from` | It has no excuses for the last release, sends copies of withdrawn scans, and lacks REP-5. With `--mishaps`, an old binary must refill and no longer refuse, since level 18 has no format of the log | Stricter, but for the rule about a release that is refused now |
| Five probes of meshes with nodes of 0.4.0, and the old invitation in `serving_mesh_at_a_dropped_level_is_refused` | Deleted. Three other probes take 0.5.0 as the old release. `index_of_040_is_built_again` stops the mesh and does not go back, and JN15's probe plays the clone | Such nodes are refused, which a probe shows. `an_invitation_that_0_3_0_wrote_is_refused_and_replaces_no_key` stays |
| The simulation's receipts, and `a_tip_that_was_late_for_an_earlier_number_makes_no_dispute_of_a_later_one` | No receipt may come before its tip, and a full disk fails the tip too. The scene also fails a tip, and expects it to be written in the end, where it expected a mark. Its planted bug is now a confirmation without a tip | Stricter |
| `a_dot_is_a_stop` | It is now `a_dot_is_refused_where_a_stop_and_a_gap_differ` | Reading a dot as a stop was TR2. FI8's probe is unchanged |
| `test_the_results_that_a_release_has_saved_can_be_merged` | The two rows of `absent` must be `not_searchable`, and all else is as 0.5.0 wrote it | They rested on a holding without a form, which was TR6 |
| The model of logins, and `a_revocation_names_whom_it_may_have_missed` | The model takes another address only with `--replace`, knows the addresses of logins, and refuses more second names. The scene requires that a sheet with a revoked person's address is refused, and lists it after `--email` | They expected what TG1 to TG4 and TG6 report. Stricter |
| `replacement_loses_the_context` | It names the deposit's number, since a bare `--replace` is refused if its lab was down when it began (TS3) | The same scene and assertions |
| `a_handover_in_a_lab_of_three_waits_for_both_other_nodes` | It names the peers' keys, where it gave their count. A further node checks in too, and must not stand in for the silent one | Stricter |
| The probe of TC4 | Only the hashes' folder beside the policy is read-only, since a node that cannot write its tip takes no deposit | It still fails on 0.5.0, also with `lost` |
| `hung_peer.rs` and `two_readings.rs` | Their drivers answer the saving of a tip, and the reading of names | The same assertions |
| `test_an_answer_that_would_be_too_large_is_refused_and_the_package_halves_its_batch` | Its answer of 21 MB now fits, so it has 150 forms for 100, and expects the refusal with `fits` | The same case at the new limit |
| The probe of Q1 | It is staged up to 18 times while no try has had a verdict, since JN10's wait spoils half of them | The same verdicts |
| The promise check's `policy_lag.py` | It reads the names among `unreached_nodes`, which OP7 added, where it crashed | The same rule |
| The harness's `back_up`, and the scene of `gateway_sleeps_through_an_acceptance` | The first tolerates a draft that vanishes. The second moved to a kit | The same steps |

These follow [the rule for changes](named-and-seen.md).

| Test | Why it changed |
|---|---|
| `custody`: `rewritten.rs`, `old_deposits.rs`, `copies.rs`, `withdrawing.rs` and `racing_copies.rs` | Their `replace=known`, `revive=0`, and `replace=N` of a withdrawn or kept deposit now send `SpectraMesh-Seen`. Three also require 428 without it. One replacement answers `beside=3`, about which it is now asked. Every other assertion is the same |
| `replacement_by_http_revives_a_withdrawn_run`, `second_replacement_leaves_the_first_reading`, `replacement_takes_a_stale_context`, `restore_changes_an_old_deposits_peptides`, `deposit_of_an_earlier_build_is_not_restored` and `half_done_replacements_are_upgraded` | A plain `replace=known` gets 428, so they give the number or the header. The same scenes and verdicts |
| `later_disk_undoes_a_confirmed_correction` and `accepted_loss_lets_a_later_disk_undo_a_correction` | Their corrections send the version |
| `a_reading_that_the_sender_has_not_seen_is_replaced_only_by_its_own_number` | It tested a field that is gone. The probes of G17, CO6 and CO9 and the random test hold the same rule |
| The lab's simulation | It runs at level 18, and its uploads say what they have seen in place of a link. Its curator gives the same answers as before for a reading that was called off (TC7), which `recognise` now reports otherwise. The test of a keeping asks `refuse_unseen`, and also requires the refusal without the header |
| `chaos` | Its `revive=0` sends the header |
| The promise check's curators | A correction and a replacement first read the context's version. 412 and 428 are allowed only where another correction of that run, or the deposit's withdrawal, may have come between. A correction that was never sent, or got 412, may no longer take effect, which is stricter |

### What the second readers found

The tester of each group of fixes read that group's changed tests, and had written none of them. They found the tests as strict as before, stricter, or eased for a sound reason, except for these.

| Test | Finding | What followed |
|---|---|---|
| The lab simulation's `drop_lost_promises`, `is_spared` and `note_reported_revival` | Their reason is sound, but they excuse too much, and may hide faults | They now hold only in the new plan `forks`. The older plans pass without them. [JN55](bugs/JN55-simulation-was-eased.md) has the rest |
| The promise check's `new=true` | It would have hidden TH2 | It needs a recorded loss of that node's disk |
| The probes of slow links, `starved_gateway_misdates_requests`, and the promise check's excuses for late answers | They hid a fault, or can hardly show one | GA3, GA6 and GA7 are open |
| The probe of OP14 | It no longer checks a `--sync` that is repeated as typed | LG6 is open |
| The runner's tests | A link from the README to a fixed bug now passes outside the written list | Nothing. There is no such link |
| The probe of W220, and `bars_beside_nodes_of_040` | The first now shows only that 0.4.0 is refused. The second was deleted, and could have moved to 0.5.0 | Nothing |
| The random test of curators' commands | Its held commands have one file and no retries, so it could not find TS1 to TS3 or TS8 | Those have probes of their own |

One more reader took the tests that the fixes of those testers' finds changed, and found none that hides a fault. These gaps remain.

- No test has the 413 for too many forms any more.
- `replacement_loses_the_context` no longer tries a bare `--replace`, and may miss its race.
- `policy_lag.py` drops an entry of `unreached_nodes` that it does not know.
- The promise check's excuse for `new=true` never expires after a lost disk.
- `slow_reader.py` does not notice a 503 for its further read.
