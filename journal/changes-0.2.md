# Every change of 0.2.0

[The changelog](../CHANGELOG.md#020) has those that users must know. This is the whole list, with the latest first.

## Formats and protocols

These have changed since commit 8bd944f, the last before the fixes.

| What | At 8bd944f | Now | What happens to the old one |
|---|---|---|---|
| The wire version, which covers all links and the directory's messages | 4 | 14 | It is refused |
| The search protocol | 11 | 23 | It is refused |
| The messages between a lab's nodes | 8 | 9 | They are refused |
| The directory's files, and each node's `revocations` | 5 | 9 | They are converted. Older records move to `data_dir/records` |
| A deposit's file in a lab's `log/` | 1 | 2 | It stays as it is, and is read |
| A lab's index: segments | 10 | 11 | They are built again from the log |
| A lab's index: layers | 1 | 2 | The same |
| `policy.toml` | 2 | 3 | It is converted |
| The state file of `lab watch` | 1 | 4 | It is read |

Some files have no new number, but hold more, and their old forms are read. A lab's `ledger` names the rules that read each deposit, and the state of `follow` names its era.
The administrator's folder keeps revoked keys and the hashes of tokens, and new certificates bear a generation. Invitations, `budgets` and the log of searches keep format 2.

The HTTP API has four new requests: `GET /v1/retired`, `POST /v1/renumbered`, `DELETE /v1/files/DIGEST` and `GET /v1/policy/version`. [Its reference](../docs/reference/api.md) has the new fields too.

## Changes

- A gateway that returns to the directory no longer gives `complete` answers that lack a suspension, a retirement or a departure.
- A gateway that wakes from a pause no longer answers a token that was revoked meanwhile.
- A gateway that wakes from a long pause can refuse requests for up to 3 s, until it has read the directory. One that was frozen with its clocks no longer gives `complete` answers that lack a removal.
- `withdraw` with the whole digest of a deposit that the lab has forgotten makes the lab refuse that file, and `lab watch` leave its run.
- `GET /v1/peaks` reads the directory first, and is refused if it cannot. So it never shows a withdrawn deposit.
- A leaf that wakes from a pause, or whose clock leaps, no longer gets batches refused or costs them its labs.
- A backup of a running replica of the directory is whole although the log was cut during the copy. A restore from one that is not whole waits for `admin recover`.
- A token that is revoked or replaced while the directory has forgotten its researcher stays so when a backup is restored. So does a removal from a group.
- `revoke-certificate` refuses a name that nodes of several labs or roles bear, and `status` drops the complaints of nodes that have gone.
- A node whose disk hangs goes on hearing of revocations. A lab's node then refuses deposits with 503, and fails its `/healthz`.
- `revoke-lab` and `suspend-lab` take `--forgotten`, for a lab that neither the directory nor the administrator's folder knows after a restore.
- A slow lab no longer gets a researcher's wide batches refused.
- A lab on a thin link no longer stays shed from a run such as `identify` after it was stopped.
- A leaf that loses its labs under load, once or again and again, no longer costs batches those labs while its twin has them.
- An overloaded lab is no longer called `stalled` when only one of its leaves stops hearing it.
- A lab that must vouch, and has just deposited, searches that deposit at once. So an election in the directory, or a gateway that cannot reach its leader, no longer costs answers such a lab.
- After `admin retire`, the deposit's hits also stop at a gateway that is cut off from the directory. If the lab is cut off too, it hears of the retirement
  through any node that is not, by [a notice that the directory signs](../docs/design/removals.md#notices).
- `admin retire` waits until the lab or the gateways have heard of the retirement, so an outage of the directory just after it keeps no hits.
- After every node of a mesh that spans the world has restarted, far labs are covered again within five seconds.
- A lab that joins gets an id that depends on its name, so no restore can give two labs one id. A lab that first starts after a restore becomes a member again, and a used invitation never certifies a revoked key.
- `join` reads its invitation from a pipe too, and `up` resumes although some of its nodes were revoked.
- A restore from the folder of a leader that was cut off no longer gives the numbers on receipts to other files.
- A leaf's links are judged by labs, so the idle nodes of replicated labs no longer hide that they are congested.
- A researcher who began to send much just before a fault is no longer refused for long after it. Their cut is now eased step by step while the labs are idle.
- A burst of wide searches with a long `deadline_ms` [waits at its gateway](../docs/reference/limits.md#long-deadlines), and no longer costs other researchers their batches.
- `identify` no longer loses a lab on a slow link when others use it too, and a long `deadline_ms` no longer keeps a newcomer from such a lab. That work now waits at the leaf.
- A gateway reads the directory for every batch, so no answer lacks a deposit, whichever machines were frozen with their clocks. A deposit is searched as soon as it has its receipt.
  A gateway that is far from the directory answers a little later for it.
- A gateway no longer misses deposits after the directory was restored from the folder of a leader that had been cut off.
- Restoring a backup no longer undoes a suspension, or a removal from a group, that was made while the directory ran on empty disks.
- Answers are `complete` again within five seconds after the directory alone has restarted, also if its replicas are far apart.
- A lab of three with one node left is no longer `unproven` at a short deadline while the directory is well. It is asked again once the directory has been read.
- A lab that has something newer than its pin is asked again at once, so a slow lab no longer leaves it `unproven`.
- A lab is no longer `unproven` or `behind` while it indexes a new deposit or hears of a retirement. It holds the request for a moment, and publishes a deposit only once it has indexed it.
- A node of a lab of three asks a peer each time that it must vouch, so one that was frozen with its clocks misses no deposit or withdrawal.
- The timer that keeps a stopped gateway from answering late no longer needs glibc, and works even if the gateway was started with its signals blocked.
- `deposit` with `--fixed-modification` or `--identifications` finds and restores a deposit that an earlier release made of the same files, even if it now reads them differently.
  For that it reads them twice. If that deposit was withdrawn or retired, it refuses them, unless it is given `--replace-withdrawn`.
- A change of a lab's policy that was held up no longer undoes a later, stricter one. `PATCH /v1/policy` takes `based_on`, which `GET /v1/policy/version` gives.
- At SIGTERM a gateway also answers the requests that it had not yet read. It waits 10 s for long batches, and then refuses them, where it dropped them after 2 s.
- `lab watch` that starts before its share is mounted no longer deposits a run twice, or a withdrawn one again.
- `lab watch` knows a run's copy in another format after it is renamed, and so neither repeats the run nor brings it back after a withdrawal. For that it reads each copy once.
- `lab watch` tells a new run from an old file of its name by their precursors. It also reads runs that wait for their table, and waits for a run's unreadable copy, so that neither brings a withdrawn run back.
  It also knows a new format that is put beside a renamed run, and takes no new run for a copy by a former name alone.
- `lab watch` knows a run by its peaks too, so a converted copy under any name neither repeats it nor brings it back after a withdrawal.
- The web page reads a gzipped mzML up to its checksum, and says if that is wrong.
- `lab watch` leaves another format of a run that the earlier release deposited, and is no longer held up by many runs that wait for their tables.
- `lab watch` leaves and names a run whose deposit the lab has forgotten after a restore, since it may have been withdrawn. Use `deposit` for those that were not.
- `lab watch` no longer leaves a run for good if its table, or a better one, comes while the lab is down.
- `follow` no longer prints a match again when its spectrum has no title and moves in the file.
- `up` no longer erases the deposits of a lab whose folder of keys is gone.
- `lab watch` deposits or names a new file that has the name of a run whose table is gone.
- A table is refused, even with `--skip-invalid`, if most of its matches contradict the run's spectra. The others fitted by chance.
  That holds for a merged table of unnamed runs, and for titles that end in a doubtful number. A chimeric spectrum's further matches are excused.
- A table that mixes in another run's rows without naming it is refused too, once three spectra have a match over 100 m/z from their precursor.
- Peptides of unknown mass no longer let another run's table pass.
- Decoys in MS-GF+'s tables, and those with a comma or a slash in their protein's description, are no longer deposited. A virus's `REV_HV1H2` is no longer a decoy.
- MSFragger's `modification_info` is read, a blank `Modified Peptide` no longer drops its match, and estimated q-values no longer cost a merged MGF the spectra that share a scan number.
- A match is a problem if its table lists a deamidation that its peptide lacks, or if a merged MGF lacks its run, in whatever form the titles write it.
  Earlier deposits keep their entries. Withdraw those of such files, and make them anew.
- The commands and Python try the next gateway if one gives an answer that they cannot understand.
- Python and the web page read mzML with zstd, so the package needs `backports.zstd` before Python 3.14. Python allows a blank first line. The page passes over comments, reads Latin-1 ids,
  and keeps every whole spectrum before the cut in a packed file.
- A run with a name such as `HeLa_1µg` finds its identifications, also if the table or the file's name is Latin-1, and ids in mzML keep such letters.
- A Crux table of several runs that only numbers them, in its ids or as `file_idx`, is refused. Its rows were taken for one run's.
- A table that names its runs only in titles, such as `run B.2.2.2`, a USI or [other usual forms](../docs/reference/formats.md#finding-the-spectrum), no longer puts one run's peptide on another's spectrum.
- The commands and the Python package try the next gateway if one has a certificate that they cannot trust.
- `follow` begins each round with the batches that are furthest behind, so a lab's daily budget no longer goes to the same ones every day.
- A node whose clock leaps ahead, or that was paused, no longer closes the HTTP connections that were idle or in the middle of a request.
- An aggregator that was frozen with its clocks, or whose clock leaps, even by about as much as the deadline, no longer costs batches its labs as `deadline`. Its twin is asked.
- A lab that has lost its index no longer waits for the directory before it builds it again, and a small one is built at the ordinary priority.
- A leaf that stops hearing its labs no longer gets a healthy one called `stalled`. A file that is sent again just as it is withdrawn gets 409, and no longer 503.
- A withdrawal at a node that is far from the directory no longer gets 503 while another node of its lab takes deposits or withdrawals.
- A lab behind a silent aggregator is `stalled`, and no longer `unreachable`.
- A gateway that is cut off from the directory keeps covering far labs while they deposit, and a second try no longer stands in the other labs' logs.
- A deposit that is restored from its file is read by the rules that first read it, and so gets exactly its old peptides.
  A file that was read both before and after the upgrade ends up with one reading at all nodes of its lab.
- After a restore that lacks a file of a lab's records, gateways list that lab as `unproven` until its retirements are back, and go on with all others.
- A lab's list no longer gives `restore` for a deposit that is being withdrawn.
- A lab is no longer `behind` when a replica stalls during its withdrawal, or as the directory comes back. A replica no longer stops at a file of records that it cannot read.
- A leaf whose links to its labs are congested is avoided.
- One lost packet no longer doubles the queue that a heavy researcher, or one with a long deadline, has at the labs.
- Refusals and shedding end within five seconds of their cause, on a busy host too, and a change of route no longer passes for load.
- Asking a slow lab by name no longer gets others refused. A slow lab that stops is called `stalled` as soon as any other.
- A flood with a long `deadline_ms` no longer takes a lab from other researchers. While they use the lab, it is shed and refused as one with their deadline would be.
- A researcher who uses much of a lab's threads gives way to the others there, so bursts no longer keep the lab from them.
- A mass on the first residue no longer moves to an N-terminus that has its own modification, so TMT on both is `[TMT6plex]-S[TMT6plex]` in every format.
- A blib's exact mass that Unimod lacks is kept, and no longer named after a usual modification near it.
- A pepXML's `start_scan` is no longer taken as the place of a spectrum whose title may name another scan.
- Python reads every whole spectrum of a cut `mzML.gz` before it raises its error.
- The order of two masses on a first residue does not change the peptide's name.
- The early cycles of a SCIEX MGF are found by their places in the file, as the later ones are.
- A byte order mark does not make a cut XML file count as malformed.
- Comet's `C[119.0041]` and `K[156.0899]` stay `Cysteinyl` and `ValGly`, although whole masses now come before rare shifts.
- `[Ammonia-loss]-C[Carbamidomethyl]` is now saved as `[Pyro-carbamidomethyl]-C`, as it always was from pepXML. A look-up of either counts both.
- A mass without a sign is read as a residue with a usual modification before it is read as a rare shift, so `Q[111.032]` is `[Gln->pyro-Glu]-Q`.
- XML with an unbalanced quote is refused as malformed. It was taken as cut off, so `--skip-invalid` dropped all that followed.
- The Python package reads mzML by itself, as the commands do, and no longer installs pyteomics. The web page refuses an mzML that lacks a piece, and reads joined gzip files.
- The Python package and the web page keep 1,024 bytes of a spectrum's id, as the commands do, and no longer 250 characters.
- A date such as `2024.5.5` in a run's name is no longer taken for the scan number, in Percolator's ids or in titles. Where a file's titles can be read either way, the error says what to do.
- `withdraw DIGEST` also fails for a digest that is not listed while a node of the lab is receiving or reading an upload.
- A lab's node does not start if the place of its policy has changed, and the file was left behind or an older copy lies there.
- A lab of three is not `unproven` when a leaf restarts during an outage of the directory.
- A slow lab that stops no longer holds up look-ups and costly searches, and one open search no longer locks its researcher out.
- `withdraw DIGEST` fails if the lab does not list that deposit and may yet do so, which a confirmed list now says with `unsettled`.
- A lab's node does not start if its `policy_file` has gone, as on a disk that is not mounted. Nor does a lab's only node that has lost its policy.
  `/healthz` fails while a write of the policy hangs.
- A directory that has restarted waits 2 s for lost revocations before it serves labs, gateways and administrators.
- A lab whose machine was frozen, clocks too, no longer vouches for an old count.
- A burst of new HTTPS connections no longer puts a gateway behind. Nodes exchange keys by X25519 or P-256, and no longer by P-384. Certificates with P-384 keys still work.
- A file of records that the directory has lost keeps no replica out and holds up no other lab's revocations. A lab's searches of its older records take turns.
- A lab with many retired deposits can no longer make a gateway sort their list for every batch, or send it whole every second.
- When a replicated lab's node stops or is overloaded, the batches under way go to its nodes in other regions.
- `as_of` with the fresh counts of another gateway no longer finds healthy labs `behind`.
- A library's entry is faulty if the file ends in its last intensity without a line break, if a blib has a zeroed page in its peaks, or if nothing tells whether
  `Mods=1/0,K,Acetyl` means the residue or the terminus. A table of identifications is refused if its last row has no line break.
- `--after` and Python's `after` search all of a lab's deposits, and `--as-of` warns, if a restore has lost records of that lab which the earlier search counted.
  `POST /v1/renumbered` names those labs. A run's summary has the `era`.
- `lab watch` does not send a run with another table while an earlier upload of it has had no answer.
- A lab notices within a minute that its `log/` was removed or emptied. Its node does not start on another running node's `policy.toml`, or if that
  file or its ledger is a link that leads nowhere.
- `spectramesh withdraw` sends all its withdrawals before it waits for any to be confirmed.
- Each curator has two places for uploads that nobody else can take, and the registrar serves two requests of one invitation or certificate at a time.
- A node dials again 3.5 s after the path of a link has died, and reaches a host whose first name server or first address is silent. A lab that is sending a long reply
  over a slow link is no longer called `stalled`.
- A gateway hands each answer to the kernel whole and in time, or refuses with 503: on a new connection from far away, over TLS, and when it is stopped just as it
  writes. Raise `net.core.wmem_max` on its machine for [long answers](../docs/reference/limits.md#long-answers).
- A directory replica's memory and snapshots no longer grow with every deposit: older records lie in `data_dir/records`, which a backup must include.
  A lab may record 16,777,216 deposits.
- A revoked replica cannot feed false revocations to a node that starts, and a revocation that was never committed no longer outlasts an outage.
- A directory of one replica no longer stops serving when it is idle.
- `identify` counts no ions for a hit of over 256 residues or 32 modifications, so that no lab can make it miss its deadline.
- One researcher can no longer keep a lab from the others with searches for a common peptide, with costly searches, or with long replies.
  Labs now send long replies in pieces. A lab recovers when it could not start a thread.
- After aggregators or gateways restart, a lab that is down is `unreachable` until it has been heard once, so its bins stay hidden.
- A lab is covered if any of its nodes can answer, even one that dials another region.
- `spectramesh status` shows a dead gateway or aggregator until it is revoked, a lab that refuses deposits for want of a second node, and
  certificates in their last 14 days. `/healthz` stops blaming a peer that is back, `cores_needed` no longer scales up fixed costs,
  and `bench mesh` does not pass if `--kill-at` killed nothing.
- `spectramesh up` renews its certificates when it resumes, and resumes whichever researchers were revoked.
- Writing a snapshot no longer stalls the directory while a replica is down, a snapshot may have any size, and a gateway on a slow link asks for smaller pages.
- A lab with many deposits is covered again as soon after a restart as a new one, and listing its deposits no longer stalls its searches.
- An answer lists at most 10,000 retired deposits. Beyond that, `coverage.retired_omitted` stands in for the longer lists, and `GET /v1/retired` gives them.
- A run is no longer called uneven because a lab retired its deposits out of order.
- A gateway that is cut off from the directory hears of a lab's new deposits and withdrawals in one round trip, so the lab stays covered, with `as_of` too.
- A directory replica that cannot rewrite its log now exits, where it stayed healthy and kept the names of withdrawn deposits.
- A clock that is ahead no longer yields certificates that are not valid yet, and a node checks a renewal before it installs it.
- A revoked token ends the requests that are under way. A lab hears of a revocation within 10 s even if its replica freezes, and checks in five times as often for that.
- A delayed `add-to-group` or `reinstate-lab` no longer undoes a later removal, nor a delayed removal a later grant.
- After the administrator's folder is restored, `revoke-certificate NAME` still covers all of the node's keys, a used invitation stays used, and renewals
  keep their host names. After the directory is restored, repeat `revoke-certificate` by serial number.
- A directory replica that needs a snapshot now catches up on a slow link, under load, and when the leader's snapshot file is damaged.
  One that lags by more than 10 s fails its `/healthz`.
- A revoked key no longer works at a replica or a lab's node that has just started, and `spectramesh admin` calls no revoked replica. A node that starts
  waits up to 2.5 s for replicas that are silent.
- `spectramesh status` tells a lab's word that the directory went back from a proven loss, and a lab cannot excuse its share of the first hits by claiming a size.
- One peptide can no longer stop a gateway. `/web/peptide.json` needs a token, and a look-up suggests names for at most three modifications.
- One lab can no longer fill the memory or the disk of a replica or a leaf, or stall the directory with its retirements.
  [The new limits](../docs/reference/limits.md#what-one-lab-can-take) refuse nothing that an honest lab sends.
- A lab goes on taking deposits when `index/` or `drafts/` is removed while it runs.
- On Linux, checks of the log and of the index's files read the disk, and no longer a good copy in the page cache.
- A file of the log that cannot be opened for a minute now counts as lost, like one that cannot be read, and so is named or refilled.
- A node no longer calls a withdrawn deposit erased while a file of the index, a draft or a half-saved copy stays on its disk. It tries again,
  and `/healthz` says why it cannot.
- A file of the index that is whole but stale, or belongs to another layer or node, is no longer served.
- A node locks its `data_dir`, so that no second node can run on it, and closes it to the machine's other users.
- Large deposits cross a slow link between a lab's nodes. A file that a peer has no room for, or a peer whose disk hangs, no longer stops a node.
- A policy forgets old removals, and so never fills up with them. A wrong clock costs the log of searches no new day, and grants no budget twice.
- A lab of two nodes confirms a withdrawal or a departure only when both have saved it. With one stopped it is recorded, and gets 503.
- `--lab` and `--researcher` without `--mesh`, and `--token` with it, are errors. With `--mesh`, `--url` chooses a node.
- `GET /v1/deposits?confirmed=true` gives a list that is not old. `withdraw` and `lab watch` use it.
- A lab's node does not start if it cannot read its ledger or its budgets. One that cannot save a peer's policy follows it, and fails `/healthz`.
- `policy.toml` has a checksum, and must not be edited by hand.
- The directory goes on when its leader's port is closed, and five replicas go on with one down and the leader cut off from two more.
- A directory replica's disk from before a restore can no longer split the directory or undo later deposits, and a replica that was given up no longer
  serves old reads.
- MS2PIP 4's libraries no longer get modifications on the neighbouring residue, and psm_utils' PIN files no longer put peptides on other spectra.
  Withdraw deposits that were made from such files, and make them again. The masses of Butyryl and Lactylation now get those names.
- A text or XML file with zero bytes is refused. So is, in a deposit, the last entry of an MSP file that ends short of its peaks. Earlier deposits of such files can still be restored.
- mzTab names the spectra of an mzXML run as `scan=N`. Python and the web page read odd MGF and mzML files as the commands do.
- `lab watch` deposits each run once and whole: it never sends a file that is being written, makes no second deposit with another table, format or flag, and
  outlasts a lab that is down at its start, a disk's error and a full log. It needs room in `TMPDIR` for the largest library.
- A lab answers 503, and not 400, if its own disk fails while it reads a deposit. A gateway answers 503 for a lab's name that it cannot check with the directory.
- An answer's coverage has an `era`, which changes when the directory may have been restored. `follow` and a resumed `identify` search again if it has lost what they counted.
- `follow` no longer loses matches behind a suspended lab or after a restore. `identify` is `partial` if it cannot check a lab for withdrawals at its end.
- The tables of `identify`, of Python and of the web page show `status` and `uneven_coverage`, and Python warns of uneven coverage.
- `lookup --json` prints one line. An interrupted `join` shows its token the next time. A command that cannot print exits with 1.
- A clock that jumps or stands still no longer keeps a node out of searches for many minutes.
- Gateways no longer refuse a load that a busy host merely delays, nor because most labs are paused. A large lab that was slow is soon covered in full again.
- `GET /v1/deposits` gives no list until it can name every lost deposit.
- On a real network, BBR no longer holds frames back on an idle link, which made leaves report healthy labs as `overloaded`. Nodes restart it
  while the path has room, and cap its pacing when the path is full.
- The WAN profile `measured` adds slow start and the researchers' uploads to `global`. Profile files take `within_each_region_ms`,
  `initial_window_bytes` and `client_transfers`.
- A lab that rebuilds, merges or checks its index gives way to searches, its own and those of other labs on the machine.
  It keeps a tenth of a busy core, so a rebuild is never starved.
- A restore of the directory no longer renumbers a deposit that was searched and had no receipt. Gateways count a deposit only once its lab has saved the number.
  A receipt now takes three round trips to the directory, and a file that is sent again gets none without the directory.
- A receipt has the deposit's `digest`, and `DELETE /v1/deposits/N` takes it as `If-Match`. `spectramesh withdraw` sends it.
- A lab uses more search threads only as its work waits longer. `bench lab` now sends sorted frames of 3,000 by default, and takes `--at-once` and
  `--fragment-da`. Its `--arrivals` uses thresholds, and withdraws deposits too.
- One controller now decides what is shed and what is refused, at labs, leaves and gateways. A mesh on several machines no longer collapses just
  beyond its limit, and a slow aggregator is avoided. The metrics `backlog` and
  `admitted_share` replace `overloaded_share`, `batch_seconds` and `spectra_limit`.
- The settings `busy_ms`, `hold_ms`, `labs_per_first_wave_lab`, `stripes` and `two_copies_from_ms` are ignored, with a warning.
- `bench scale` runs on a real network with `--apart` and `--real-network`, and a step can cut a region off. Its default steps are new, a step
  passes by its good share, and `:kill` restarts labs too. Reports give a reason for every deposit without a receipt.
  A step waits 5 s for its last deposits, and a machine's large labs fill three at a time.
- Release builds use link-time optimisation. That saves a tenth of a thin lab's CPU, and building takes over three times as long. `--profile quick` builds without it.
- A lab's decisions are now made by one state machine, which a seeded simulation checks. Several rare races with a restore of the directory
  are gone, in which a deposit got another number or was left out of a complete answer. In a lab of several nodes, a receipt takes one more
  round trip to the directory.
- A gateway cuts an answer that is too long for its socket short, rather than finish it after the deadline. On a slow link, raise `deadline_ms`.
- `spectramesh withdraw` also takes digests. Use them to repeat a withdrawal after a restore, when a number may mean another deposit.
- `bench mesh` and `bench scale` take `--load-cores`, `--distinct-batches` and `--slow-node`. `scripts/overload` replaces `scripts/slow-labs`.
- Revoked and replaced tokens, revoked labs and certificates, retirements, suspensions and removals from groups outlast a restore of the directory.
  Gateways, aggregators and labs keep them in `data_dir/revocations`. `admin revoke-lab` and `suspend-lab` work on a lab that the directory has forgotten,
  and `revoke-researcher` and `remove-from-group` on such a researcher.
- A lab that has left no longer answers a gateway that is cut off from the directory. Leaving waits for a second node of the lab, as a withdrawal does.
- `spectramesh lab log`, `lab deposits` and `lab watch` are the new names of `searches`, `deposits` and `watch`. The old names still work.
- `cargo build --package spectramesh --no-default-features` builds a node without the test bed and the WAN simulator.
- `--as-of FILE` and Python's `as_of` take over the earlier search's options, and not only its deposits. The commands warn if you
  give others, or if a deposit has been retired since.
- `identify` searches a batch again if a deposit that it covered was withdrawn before the run was finished or resumed. `search` says
  when that happens during a run.
- A power cut no longer brings back an old key, certificate or state file that had been replaced: the folder is synced too.
- `POST /v1/identify` takes bodies as large as those of a search. It refused those above about 16 MB.
- A match whose peptide does not have the precursor's mass has the new verdict `mass_mismatch`. With a wide `--precursor-da`, a modified
  peptide was called confident as its unmodified form, by `identify`, the Python package and the web page.
- After a lab and the directory had both gone back to backups, an answer could list one deposit as retired and leave out another.
  `chaos` found this: it now spoils the disks of labs during restores, and mixes in departures, revocations and blocks.
- A withdrawal that a stopped node missed no longer returns after a restore. For that, a node of two that starts after the directory has
  restarted waits for the other. A gateway can no longer retire a deposit. A lab that restarts after a withdrawal answers at once.
- A lab that is short of CPU or bandwidth is `overloaded` in the batches that it cannot serve, and no longer makes gateways refuse everybody.
  Its `/healthz` and metrics say how much it sheds and how many cores it needs. `--require-complete` asks only the missing labs again.
- `spectramesh identify` goes from a run to peptides with q-values, protein groups, mzTab, a PIN file and a report. The Python package
  has `identify`, and gateways have `POST /v1/identify` and `/v1/q-values`.
- `spectramesh lookup`, `GET /v1/peptides`, Python's `lookup` and the web page say which labs hold a peptide, and how many spectra
  of it. **Guarded labs answer look-ups**, within the daily budget. `spectramesh follow` prints new confident matches as deposits arrive.
- The web page gives each spectrum a verdict, and draws only confident matches unasked. It sorts, filters and downloads, and says when
  data are generated. It now searches with decoys, which count towards a lab's budget, and with isotope errors 0 to 2.
- A lab decides who may search it, with `spectramesh policy`, and the administrator puts researchers in groups. **Labs are now
  guarded by default, upgraded ones too:** they answer only standard searches, within a daily budget, and show peaks only to
  researchers whom they trust. `policy trust --everyone` brings back the old behaviour. `up` trusts everyone without `--guarded`.
- A search can choose its labs (`labs`, `exclude_labs`), repeat an earlier one (`as_of`) or cover only newer deposits (`after`).
  The new reasons in `missing` are `declined`, `excluded` and `suspended`.
- A lab's log of searches shows options, declines and the budget used, and a power cut no longer empties a day of it.
- A lab's nodes merge their policies, so a block is not lost to another change at a node that missed it. A clock that steps to another
  day and back gives no new budget.
- Searches that choose their labs or deposits do not count towards the share of first hits in `status`.
- A match is no longer deposited on another run's spectrum, from a merged MGF or from a file with two runs of one name. A table's
  `modifications` are never dropped, isotope labels in `label` hide no decoy, a q-value of -1 passes no cut, and blib's label on a first
  lysine is not doubled. **Withdraw what you deposited from such files, and deposit them again.**
- `psms.pin` has real scan numbers and a unique `SpecId`, and can be deposited. `lookup` warns of a misspelt modification.
- New formats: mzXML runs, Skyline's blib libraries, and identifications in pepXML, mzIdentML and PIN. Where a search
  has no q-values, they are estimated from its probabilities or its decoys. `inspect` describes identifications too.
- Now read: mzML with only an isolation window, MGF with masses before its first entry or a comment after `PEPMASS`, and
  an MSP modification whose residue is misspelt. A vendor's file or folder is named, with the way to convert it.
- `watch` pairs runs with the files that search engines write, and names every file that it leaves.
- Three claims are corrected. The 99.96% of the full-size run counts good batches, and does not show that their hits were exact.
  A lab's size does not protect its spectra from being rebuilt. No outside party has audited or reviewed the project.
- `watch` never deposits a withdrawn run again, whatever its table or flags. **It now writes a hidden file in the folder,** so a
  read-only folder needs `--state FILE`.
- A crash leaves no copy of a library or a run in the temporary folder. A lab reads a blib inside its data folder.
- A command whose output is no longer read, as with `| head`, ends quietly with exit code 141.
- `join` refuses a `--listen` address that no curator could reach, before it spends the invitation. Invitations are now in
  format 2, and older ones still work, without this check.
- A deposit's entry is refused if its peptide is more than 4 Da from its precursor. Comet's `modifications` are read, and
  `--fixed-modification` adds those that a file leaves out. Version 0.1 took such entries: `inspect` finds them in your files.
- Leaves check every hit and limit what a lab sends, and higher tiers accept no lab (`aggregator.accepts_labs`). `status`
  warns of a lab that lies, floods or wins implausibly often. `admin suspend-lab` and `reinstate-lab` are new.
- `admin retire` asks first, so scripts need `--yes`.
- `join` with a new invitation gives a node a new key. A lab that is revoked or reaches no leaf says so at `/healthz`, and
  one that is refilling shows in `status`. While a node catches up, its lab's other nodes are asked.
- The web page refuses what the command line refuses. `search` does not write over its input, and disarms spreadsheet
  formulas in TSV and mzTab.
- A curator takes a deposit back with `spectramesh withdraw`, and a lab leaves with `spectramesh leave`. File names reach the
  directory only encrypted and are no longer logged; those that version 0.1 stored are removed when a replica first starts.
  Version 0.1 cannot read a replica's folder after that.
- A directory that was restored from a backup is noticed, and labs record again what it lost. After a majority of the replicas
  restarts, a lab is asked for every batch until it has confirmed its records, and so is missing if it is down.
- `bench mesh` reports `coverage_share` and `refused_share`, can slow labs for real, and has `--mass-slice`. `bench scale` and
  `bench report` run it on hundreds of machines. `chaos` slows CPUs and links.
- A large lab's index is smaller and quicker: 174 bytes a spectrum at 20 million, where it was 362, and a search takes about three quarters of the time.
- Damage to an index's files no longer reaches an answer, and is repaired by itself (`lab.scrub_every_s`). A passing read error
  or a log of a later format no longer makes a lab `damaged`.
- Merges need almost no extra room, and a lab can keep its index in memory alone (`lab.index_in_memory`). The index of version 0.1
  is built again from the log at the first start. `bench lab` has `--grown-by`, `--no-replicates` and `--fragment-error-ppm`.
- One client can no longer shut a gateway, a lab or the registrar with idle connections, unfinished bodies, unread answers or
  costly searches ([limits](../docs/reference/limits.md)). Costly searches are cancelled when their client has gone.
- The command line, the Python package and the web page drop an answer that arrives after its deadline, and ask again.
- A node refuses to start with `threads = 0`, or with another setting with which it could not work.
- The documents are sorted into a guide, a reference with a glossary, the design and the evaluation. Many error messages
  are reworded, and name the flag that helps.
- Every decoder of messages and files has a fuzz target.
- One wheel holds the command and the Python package. There is a container file, a Compose file for a lab, and a
  GitHub workflow; these three were checked against their schemas, and have not been run.
