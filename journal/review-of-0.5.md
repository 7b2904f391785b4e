# A review of the tests and the limits of 0.5.0

The journal, the tests and the documents were read at 98e6fd32 for faults that no list had. Each has [a page](bugs) now, and most have an id that begins with JN.
This is the rest of that review. What it judges curable, or a choice, has moved from the inherent limits to the open bugs.

## The deleted and weakened tests

Each was compared with its successor by reading. None was run.

| Test | Is what it guarded still guarded? |
|---|---|
| `earlier_search.rs` | **Yes.** All four tests moved to `crates/client/src/earlier_search.rs`, with their names and assertions. |
| `whole_copies.rs` | **Yes.** All four are in `crates/cli/tests/custody/copies.rs`. Two have new names, and follow the new rule for scans. |
| `watch/rule/tests.rs` | **In part.** Six of eight tests stay, and the one on chains of marks became two. `after_a_withdrawal_only_a_run_that_was_measured_a_day_later_passes` went with its rule, which is JN14. |
| `ended_lines.rs` | **In part.** Three scenes have successors in `replacing.rs` and `earlier_replacements.rs`, and one was of level 15. `a_retired_replacement_passes_on_no_context_that_was_corrected_since` has none: the nearest scene, in `lost_replacements.rs`, looks at no context. That state needs no old folder, so it is the one to bring back first. |
| Three scenes of `half_done_lines.rs` | **No.** Nothing checks the contexts of an old revival or of an abandoned replacement, or that an upload is compared with a deposit which outlived its replacement. Folders of 0.4.0 can hold those states, and section 10 of the contract promises that they open whole. |
| LIV-3 | **Nearly.** The excuse is as narrow in time as the guide, but it takes any reason, so a real `stalled` or `overloaded` passes in those spells. It should take only `behind`, or the reason of the node that has the fault. |
| COV-3 and COV-6 | **Yes.** The old rule contradicted the contract, and the new one checks more. Up to 1% of a run's answers may now go unjudged, and those are just the ones near faults of gateways and the directory. |
| The control of S7 | **No longer by this probe.** Its one file whose reading changes is now refused for its ions, and the probe passes if the command refuses. Give it a spectrum whose ions fit the corrected peptide, and require that the replacement succeeds. |
| The control of Y1 | **Yes,** since the probe itself is unchanged. But the control's filter was chosen after it failed, and 35 of 201 true variants are not confident, which no test bounds. |
| The simulation: a withdrawal that no disk, tip or directory has any more, and receipts behind a lost replacement | **They hide K56.** They are sound only while that is taken for a limit. |
| The simulation: a withdrawn run's file or context may stay | **No.** It was widened three times, and one case that had passed for the limit was a bug (W554). See JN27. |
| The simulation: the check of a withdrawn run ends once its removal is reported as lost | **Yes.** It needs a loss and a report of that very replacement, the lab is `damaged` meanwhile, and a later withdrawal begins the check again. |
| The simulation: the operator adopts no copy | **Only by two tests on processes.** No schedule has the question, or a curator who insists. |
| The simulation: a dispute may last 6 s, and after 30 s the operator keeps the directory's file | **Yes for safety.** The lab is missing meanwhile, and says so. |
| The simulation: "no context" is possible for more files, and a receipt's link is not checked | **In part.** Both take the machine's word, so a machine that overlooks a predecessor would pass. |
| The simulation: a run may lack a record after a settlement and a withdrawal that was never confirmed | **In part.** An unconfirmed withdrawal may take effect, but the rule no longer checks that this is why the run is gone. |

## The inherent limits

The page has 28 rows, and all were written after 0.4.0. Five rows on restores came in with the fixes of failing schedules or tests. K21 went from the limits to the open bugs and back on one morning, and has no test. Two earlier rows, W212 and P30, have already turned out to be bugs.
Several proofs show only that a cure has a cost. Section 7 of the contract says that the right answer wins then.

| Limit | Verdict |
|---|---|
| K56, a loss that no gateway saw | **Curable.** The proof assumes that only the lab and the directory may know of a receipt. The keepers could, for one more trip, which many deposits can share. |
| V7, a reboot beside a replica that is down | **Curable for a reboot.** The proof shows that the two disks may be old, and the mesh already survives that as a restore. `journal/witnesses-for-restarts.md` also names a cure that "would outlast a reboot". A lost disk beside an absent replica is a true limit. |
| The two rows on set-aside files | **Curable.** The lab does know these files, since it refuses to adopt them for their withdrawn scans. It cannot know the curator's wish, so it must ask, and not confirm the withdrawal as if all were erased. |
| W241, a run with no reading | **Curable in most cases.** The lab "may have erased it" by its own choice. |
| D5, a cut answer | **Curable.** Its page says that refusing every answer beyond the socket's room "would close the bug", and section 7 allows that refusal. Only the wish to accept such batches keeps it. |
| K39, a member that lies | **True of a lab, and curable for aggregators,** by signatures. |
| K30, faulty memory | **Partly curable.** A check of each hit's peaks ends wrong scores, but for the instant after it. |
| A cut-off node follows its last policy | **Curable wherever the asking gateway reaches the directory.** "It gets no message" is false, since it gets that gateway's searches. A cut that also takes the gateway needs a lease, which a lab could choose. |
| A removal misses a cut-off gateway | **A choice.** A gateway could refuse after a set time without the directory, or a lab could refuse such a gateway. |
| K41, a budget for each node | **A choice.** Shares cost a part of the budget while a node is down. A lone node could reserve its use in blocks at the directory. |
| M6, an open blib | **A choice.** The header shows WAL mode, so the lab can refuse until the client says that the database is closed. |
| A researcher reads most contexts | **A choice.** A policy like that for sightings could keep contexts and `where` for trusted researchers. |
| Bins outlast a withdrawal | **True of those who have seen them.** But the lab's list keeps them for good, and every new gateway gets them, which is a choice. |
| `search` misses an isotope peak | **No limit.** It is the contract's default, and one flag ends it. |
| U41, a copy of an erased deposit | **True for what 0.4.0 erased.** The guide stretches it to hashes that this release failed to save, which is JN8. That a plain upload passes unasked is a choice in both. |
| K21, a deamidation as an isotope peak | **The doubt is inherent, and saving the plain peptide is a choice.** The receipt could list such matches, or leave them out. |
| F435, a first block while cut off | **True for a total cut.** Its page has an unbuilt cure for a partial one. |
| W340, a file that waits for its curator | **True,** and safe, since the lab asks. |
| K25, K20, K26, a mass that fits isomers, both rows on identification, F31, K37, a leaf's guess, and erased blocks | **True.** We found no gap in these ten proofs. |

## Families with one cause

1. **A disk of an abandoned history still has a vote.** Its records, marks and contexts are merged with the live ones, and each fix adds a mark. These are W651, W575, W576, W578, W572, W564, W563, JN2, JN6 and JN61, and W602 is the cost of such a mark. Three millions of schedules had 11, 12 and 14 failures. The journal's idea is the sound one: such a disk brings only files, which are set aside.
2. **Only the two that can go back know of a receipt or a block.** These are K56, JN1, JN5, JN10, JN22 and JN21. One small record for each lab at the keepers ends most of them.
3. **Erasure is at once, and its evidence is optional.** These are W241, JN8, JN2, JN27 and JN36. Set a file aside first, and erase it only when its hashes are saved and a curator has asked.
4. **The guards are in our commands, and plain HTTP gets none.** These are JN3, JN4, JN11, JN12, JN13, M6 and W572. The lab should demand the condition, with 428.
5. **A copy is known only by near-exact peaks.** These are JN9 and JN14.
6. **No node trusts its own disk after a start.** These are V7, W300, K84, K91, F340, F655, JN31 and JN35. Keepers that witness eras would shorten or end each.
7. **The directory does all its work on shared threads, and a change takes many trips.** These are W650, JN43, F1001, W600, W601, F741, W500 and JN37.
8. **The deadline's margin is fixed, and a full mesh uses all of it.** These are JN38, JN39, K43, JN41 and D5. JN52 keeps the checks from failing by them.
9. **Every batch needs every machine, and admission steers by one delay.** These are K49, JN42, K50, K51, N14, F1040, F1032, F1334, JN45 and JN62.
10. **Rights travel only by the directory, and unsigned.** These are K39, W212, K41, JN23 and JN26.
