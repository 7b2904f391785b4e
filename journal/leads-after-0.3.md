# The testers' leads after 0.3.0

These are the testers' leads that could mean a loss or a wrong answer. Those that were tried ran at 9ebddf05. Leads about speed, availability or messages alone are left out.
The first column gives the subject of the report that had the lead. A verdict "by the list of bugs" rests on [that list](bugs/README.md), and not on a new run.

| From | Lead | Verdict |
|---|---|---|
| New | A withdrawal of a forgotten file is lost when a later disk mends a `damaged` lab. | Tried and held at level 16. Level 15 was not tried. With a forgotten replacement it is [G9](bugs/G9-later-disk-revives-a-withdrawn-run.md). |
| New | A file that a `damaged` lab has refused keeps the restarted node from taking the lost file. | It is [G8](bugs/G8-refused-file-blocks-the-lost-one.md). |
| New | A peer's sweep discards the context of an upload that earlier failed as a replacement. | Tried and held in three schedules, one with the first node killed just after the receipt. |
| New | `identify -o .` deletes another tool's `proteins.tsv`. | It is [G11](bugs/G11-identify-deletes-other-tools-files.md). |
| New | Joined Comet tables give all rows to the first run. | Tried: the second title is ignored. Rows that do not fit refuse the table. Rows that fit are saved on the wrong run, which is known as K20. |
| New | `lab watch` does not wait for its SDRF to settle. | It is [G14](bugs/G14-watch-reads-an-unfinished-sdrf.md). A cut within a line is refused. |
| Directory | `admin retire` exits with 0 although a restore has undone it. | Fixed as G7, by the list of bugs. |
| Directory, storage | Replicas never compare their states, so one can skip a change in other ways. | Fixed as S0, G1 and V1 to V3, by the list of bugs. |
| Directory | A replica takes a peer that is behind for one that lacks a file of records, and keeps a copy without names. | Not tried. |
| Directory, search, record | A lab has over 10,000 retired numbers, or over the 65,536 that one read carries. | Not tried. |
| Directory | A replica that replays a log of 0.2.0 numbers an unconfirmed lab otherwise than one that loads a snapshot. | Not tried. |
| Directory | After a restore, a gateway marks a lab as renumbered that is not. | Not tried. |
| Storage | A replacement does not inherit an emptied context, so an old script gives it back. | Tried and held. |
| Storage, operator | Contexts are lost with the node that sealed them, as when a lab shrinks to one node. | Tried and held, with the last node's disk emptied too. A new key is fixed as S4 and O2, by the list of bugs. |
| Storage | Withdrawing the replacement of an interrupted `--replace` leaves the first deposit. | Fixed as Z6, by the list of bugs. |
| Storage | A `--replace` that a proxy holds up replaces a later reading. | It is [G17](bugs/G17-late-replace-withdraws-a-later-reading.md). With a number and another table it held. |
| Storage | Of two readings of one file, the recorded one is published while it is on one disk only. | Not tried. |
| Record | A correction that is confirmed while a replacement lies unfinished is lost. | Fixed as S3, N2 and S9, by the list of bugs. S24 is a newer case. |
| Record | `admin retire` during a replacement lets the run come back. | It is [G10](bugs/G10-unfinished-replacement-revives-a-retired-run.md). |
| Record | `DELETE /v1/files/DIGEST` during a replacement lets the run come back. | Tried and held. |
| Record | An index on a disk of its own outlasts a rollback of the log, and gives another reading. | It is [G18](bugs/G18-index-of-another-reading-outlasts-a-restore.md), with two restores. With one it held. |
| Record | A declined or hedged batch is charged wrongly. | Not tried. |
| Search | Any repair mixes two contexts, also after a lost lab or a suspension. | Fixed as Q4, by the list of bugs. These triggers were not tried. |
| Search | `as_of` gives other hits under an unchanged era. | Fixed as Q2, Q3 and U9, by the list of bugs. |
| Search | A node that was taken out of `peers`, and still runs, vouches for an old state. | It is [G15](bugs/G15-unlisted-node-vouches-for-an-old-context.md). It held if that node had been restarted. |
| Operator | `join` renames a node in silence. | Fixed as P11, by the list of bugs. |
| Operator | A ledger that gives way forgets a retirement. | Fixed as P5, by the list of bugs. |
| Operator | With two nodes of one name, `policy block` or `admin retire` exits with 0 too early. | Not tried. The page of O5 has the first as a lead. |
| Operator | After a restore, a large sheet delays suspensions and removals from groups. | Fixed as K33 and O12 for tokens, by the list of bugs. The others were not tried. |
| Operator | After a killed `add-researchers` and its repeat, `admin log` lacks the people. | Not tried. |
| Clients | `--after` keeps the counts of a search with another filter. | Fixed as L4, L12 and L22, by the list of bugs. |
| Clients | A run with a filter ignores a context that is corrected meanwhile. | Known as L3. |
| Clients | `identify` knows a changed file only by its length and time. | Not tried. The page of L2 admits it, and the known issues do not. |
| Clients | Two runs of `follow` that overlap both print a match. | Fixed as L8, by the list of bugs. |
| Clients | `follow --fasta` prints a form twice if the file has it with I and with L. | Tried: it prints one true line for each of the two proteins. We do not count that as a find. |
| Clients | `lab watch` sends a file that was deleted during an outage. | It is [G16](bugs/G16-watch-sends-a-deleted-file.md). |
| Clients | An approval outlasts a withdrawal during the upload. | Not tried. U1 is the fixed case without an approval. |
| Clients | Python gives a spectrum with the id 0 another id. | Not tried. |
| Files | Proteome Discoverer's lost methionine is kept, and a label on a first residue stays on its side chain. | Known from the page of R11 for the first. The second was not tried. |
| Files | Two collision energies of one precursor become one entry. | Tried: they do, and each then scores 0.87 against it. The guide to formats gives that rule, so it is no find. |
| Files | One row with another retention time makes a second entry. | Tried with two whole spectra, which stay apart. One stray row was not tried. |
| Files | A table is cut by its protein groups' q-value. | Fixed as L10, by its page. |
| Files | An SDRF that pandas has saved loses its second organism. | It is [G12](bugs/G12-sdrf-loses-a-renamed-column.md). |
| Files | Runs of one name in two folders share their contexts. | Fixed as L18, by the list of bugs. J33 is a newer case. |
| Files | With `--whole-sdrf`, one synthetic row makes the library synthetic. | It is [G13](bugs/G13-one-synthetic-row-makes-a-library-synthetic.md). |
| Files | A researchers' sheet loses a cell beyond its header. | Probably fixed as R15, by the list of bugs. |
| Files | A time whose unit is named `min` is left out of `results.mzid`. | Not tried. |
| Files | An mzML of negative ions is searched without a word. | Known from the page of K26. |
| Outside | An mzML array with an unknown compression is read as plain numbers. | Tried with five terms: one was read rightly, and four were refused. Two of those failed only because their arrays then differed in length. |
| Science | The identified matches of a run with few true ones are over 1% wrong, and a q-value counts weak matches. | Not tried. I2 is fixed, and K17 to K19 are known. |
| Science | mzTab and the SSL keep the library's I and L. | Not tried. |
| Science | Filters such as `organism=9606` find nothing, with only a general hint. | Not tried. W7 has the like for the page. |

## Untraced

On earlier schedules, the lab's simulation `no_confirmed_context_is_undone_or_lost` failed on about one seed in 3,000, with "a run has no deposit" or "a recorded deposit is on no disk".
Those failures did not show again in 45,000 later seeds. Nobody has traced them, so we do not know that their cause is gone.

## From the lab's simulation

Of about a million new schedules, 22 failed. Thirteen were G34 to G37. These are the others:

- Five had "an ordinary restore needs an operator", which is how F783 shows. We did not trace them.
- In one, at level 15, all three nodes got other disks, and a withdrawn run came back. That is S15.
- In 41003071 the checker was wrong. A lone node's damaged ledger lost the context of a replacement that had no receipt, which then inherited. Letting the checker allow that wherever it allows no context was undone: a second reader showed that it then excused G30 and G37 after any lost disk. It would have to note the loss at the time of the fault.
- In 41027260 an index keeps another reading than is recorded. The record and the file are both lost, the file is sent again with other flags, and the node restarts before it has a number.
  The model's index is that of 0.3.0, which does not know its readings. A later one does, and is dropped. It has not been staged.

## From the work on level 16

None of these has been staged.

- A node that is paused between staging and the second `MeanToReplace` in `save` may overrule a later keep, and erase a deposit with a receipt.
- Retiring a kept deposit, or withdrawing it at a node of 0.3.0, may leave the lab's tag of removals as it was.
- A lab's clock that leaps ahead during a withdrawal may make the watcher hold new runs until that date.
- K36's fix weakens the probes `replacement_joins_as_a_second_lone_node` and `replace_with_a_wrong_name_adds_a_node`.
- In one of the first upgrades from 0.3.0 under load, on very busy cores, a lab of three was `behind` for about ten seconds. It was not traced.

## From the testers of parts 4 to 8

Each was seen at most once, or only read.

- A backup of the directory whose last 512 bytes are zeroed is restored in silence, and lacks several entries.
- A node that dies for good between putting back over 128 records and confirming may leave them published without their withdrawals.
- After a moved gateway's old machine is killed, a removal names only the name that both share. Revoking that name shuts the live one out too.
- If a lab's first node is revoked, `policy block` exits with 1 and tries no other node.
- Restoring a lab's whole folder together with the directory undoes a block.
- A lost run that was sent again with `--disease`, refused, and then accepted had no context.
- `--fixed-modification SILAC@K` still gives methionine's label. Decoys written as `['DECOY_P1']` are saved.
- A PIN whose ids are titles like `HeLa_200_3_1` gets the charge 3 from them, so its matches are reported as faulty.
- An mzTab with a column of ranks or q-values for each run has only the first read.
- `variants.tsv` has no coverage, and the TSV of a search with `--after` does not say that deposits were skipped.
- Nobody has tried over 65,536 retirements, a restored clone of a lab beside the original, or a power cut that undoes a rename.

## From the last fixes of the operator's tools

None of these has been tried.

- `--run` may accept a wrong name.
- The contact from `invite --replace --contact` may be lost after a restore.
- `join` with a `--replace` invitation, on a folder from before the lab grew, may give receipts from one disk (`require_peers`).
- A suspension that was lifted may return at a gateway on an old disk.
- In a lab of mixed releases, the same file sent twice may get a misleading 503.
- `replace=N` may get a misleading 409 if that deposit has just been replaced.
- The directory's error `Overtaken` maps to 403.

## From the last tester of clients and files

None of these has been tried.

- Comet's text tables that were joined may lose the second run's name.
- A background peptide may span a `*`.
- mzSpecLib's "possible charge state" may be taken for the charge.
- `lab watch` may not pair `run_uncalibrated.mzML` with its table.

## From the last tester of the operator's tools

- Nobody has tried [P70](bugs/P70-replaced-machine-is-covered-across-a-cut.md) in a lab of two nodes, or after taking a cut-off node out of `peers`.
- Seen once: a mesh that was founded by 0.4 but ran on 0.3.0 jumped to level 16 when its replicas were upgraded and emptied.
- Seen once: with a directory on empty disks, `status` said `no_directory` for a well lab while its replaced machine ran.

## From the last tester of corrections

- Seen once in 173 races: two corrections that named the same context version both got 200.
