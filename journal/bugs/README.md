# The bugs

One page for each bug: how it showed, its cause, the fix, its tests and what it cost. The bugs from A1 to E15 were reproduced at 8bd944f,
and those with an F were found while they were being fixed. Those with a later letter were found from 0.3.0 (124c1e1f) on,
and those with two letters from 0.5.0 (98e6fd32) on. The ids have gaps, and code is often named by its path under `crates/`, less `src/`.
Many causes of open bugs come from reading, so confirm each before you mend it.
[The known issues](../../docs/reference/known-issues.md) say what a user would see of the open ones, and [the probes](../../checks/probes) stage them.
[What no release can cure](../../docs/reference/inherent-limits.md) has the proof of each limit.
`checks/run --write-known-issues` writes this index from the pages' titles.

## Open

| Id | What happened |
|---|---|
| AS10 | [A Parquet table loses the quotes of its titles, and is refused](AS10-parquet-loses-the-quotes-of-titles.md) |
| AS12 | [The recipe for Comet fails on two kinds of sound run, and no reason is shown](AS12-comet-fails-without-a-reason.md) |
| AS13 | [One sound Parquet table aborts the command, and another is refused](AS13-sound-parquet-tables-are-not-read.md) |
| CH4 | [At a lab that a generator has filled, withdrawals can still starve a plain upload](CH4-withdrawals-starve-a-plain-upload-at-a-prefilled-lab.md) |
| CH5 | [`lab context` that waits for its lab undoes a later correction](CH5-waiting-correction-undoes-a-later-one.md) |
| CO16 | [A lab that has ever had a retirement can be `unproven` for 2 s whenever the directory restarts](CO16-old-retirement-makes-a-lab-unproven.md) |
| F340 | [far labs were missing for over 5 s after every node has restarted](F340-far-labs-late-after-a-blackout.md) |
| F655, F657 | [Healthy labs were missing in long runs](F655-healthy-labs-are-missing-in-long-runs.md) |
| F741 | [a far lab takes many minutes to record its generated deposits](F741-generated-deposits-are-recorded-slowly.md) |
| F1001 | [Across regions, healthy labs are slow to take deposits, or are `behind`](F1001-slow-deposits-and-behind-on-far-links.md) |
| F1032 | [A very thin line to a region carries far less than it could](F1032-thinnest-line-is-mostly-idle.md) |
| F1040 | [Labs stay `overloaded` after slow links heal, and `chaos --seed 9311` misses its floor](F1040-chaos-misses-its-floor-on-a-seed-with-slow-links.md) |
| F1334 | [a sudden load makes a lab on a very thin link `stalled`](F1334-sudden-load-makes-a-thin-link-stalled.md) |
| F1371 | [Across continents, a healthy lab can miss a deadline of one second](F1371-far-lab-misses-a-second-trip.md) |
| FE1 | [A node whose folder goes back to before its second node gives receipts with one copy](FE1-restored-node-forgets-its-peers.md) |
| FI1 | [Spectra that were combined over ion mobility match badly, and nothing warns](FI1-combined-mobility-spectra-match-badly.md) |
| FI2, AS5 | [Different spectra get one USI if the instrument counts its scans anew](FI2-spectra-of-a-waters-run-share-a-usi.md) |
| FI3, CL8, AS6 | [A wrong run is read from a title or a file's name, which spoils USIs and can save a wrong peptide](FI3-wrong-run-is-read-from-a-title.md) |
| FI4 | [In a merged MGF, spectra of two runs get one USI](FI4-merged-mgf-loses-its-runs.md) |
| FI5 | [A title's scan is lost behind a blank, so its USI names another spectrum](FI5-scan-behind-a-blank-is-lost.md) |
| FI7 | [Runs that are not DIA are refused as DIA](FI7-sound-runs-are-refused-as-dia.md) |
| FI10 | [The Parquet tables of QPX and OpenMS are read in part, so a decoy or another run's match can be saved](FI10-nested-parquet-tables-are-read-in-part.md) |
| FI11 | [A run of negative ions is saved as positive](FI11-negative-ions-are-saved-as-positive.md) |
| GA1 | [An answer beyond a small socket comes late if its gateway is paused](GA1-rest-of-an-answer-waits-for-a-paused-gateway.md) |
| GA2 | [The first refusals of a sudden flood over TLS are late](GA2-sudden-flood-over-tls-is-refused-late.md) |
| GA3 | [An answer beyond a small socket is written late to a slow reader](GA3-slow-reader-gets-the-rest-late.md) |
| GA4 | [Slow start is not always counted against a deadline](GA4-slow-start-is-not-always-counted.md) |
| GA5 | [An answer is cut if its port is full, or if it stays unread for a minute](GA5-answer-can-still-be-cut.md) |
| GA6 | [The promise check excuses late answers too widely](GA6-promise-check-excuses-late-answers.md) |
| GA7 | [The probe of a starved gateway can hardly show a misdated request](GA7-probe-hardly-shows-misdating.md) |
| HA1 | [A few withdrawn scans come back among many others if their heights are rounded to two or three digits](HA1-few-scans-with-rough-heights-come-back.md) |
| HA2 | [A later version of a library revives the scans that a replacement took out of it](HA2-later-version-revives-what-a-replacement-took-out.md) |
| HA3 | [A lost deposit that was retired and withdrawn under 0.5.0 stops all uploads after the upgrade](HA3-retired-loss-of-050-stops-all-uploads.md) |
| HA4 | [A node that has not heard of a deposit can send a peer the hashes of its own reading](HA4-peer-sends-the-hashes-of-its-own-reading.md) |
| HI1 | [A replacement from an abandoned history meets a later correction or retirement](HI1-abandoned-replacement-meets-a-later-change.md) |
| JN1 | [After restores and several faults, a run can be left with no reading](JN1-run-is-left-with-no-reading.md) |
| JN2 | [A node that calls a file off by itself may erase a revival that has a receipt](JN2-node-may-erase-a-published-revival.md) |
| JN6 | [An earlier history's context undoes the last correction](JN6-earlier-history-undoes-the-last-correction.md) |
| JN15 | [After a move by a clone, the old machine gives a withdrawn deposit](JN15-old-machine-outlives-a-move-without-a-handover.md) |
| JN16 | [A lab's nameless entries hide its own match](JN16-nameless-entries-hide-their-labs-own-match.md) |
| JN17 | [A few confident variants are wrong, and no error rate counts them](JN17-confident-variants-have-no-error-rate.md) |
| JN18 | [Odd tables are saved by a guess](JN18-odd-tables-are-saved-by-a-guess.md) |
| JN19 | [An SDRF file gives a guessed context with no warning](JN19-sdrf-guesses-a-context-in-silence.md) |
| JN21 | [If a site's keepers go back with the directory, a revoked token gets hits](JN21-restored-site-opens-without-a-revocation.md) |
| JN22 | [A restore forgets a confirmed block in silence](JN22-restored-machine-and-directory-forget-a-block.md) |
| JN23 | [A cut-off node goes on answering a blocked researcher](JN23-cut-off-node-answers-a-blocked-researcher.md) |
| JN27 | [After a restore, a confirmed withdrawal leaves the run's last reading on the disk](JN27-withdrawal-leaves-a-later-reading-on-the-disk.md) |
| JN29 | [One member can keep the replicas busy, or fill a lab's uplink](JN29-some-paths-have-no-ration.md) |
| JN31 | [A lab that restarts during an outage of the directory is missing until that ends](JN31-restarted-lab-waits-out-an-outage.md) |
| JN32 | [A node can use more memory than `memory_mb`](JN32-memory-limit-is-no-bound.md) |
| JN33 | [After a restore under load, a replica can be unwell for 40 s](JN33-replica-is-unwell-after-a-restore.md) |
| JN34 | [The page shows no error if its gateway goes while it loads](JN34-failed-load-shows-no-error.md) |
| JN35 | [After a power cut that damages a ledger, a lab can need its curator although nothing was lost](JN35-damaged-ledger-needs-a-curator.md) |
| JN37 | [The directory's memory grows with each withdrawal and login, for good](JN37-directory-grows-with-logins.md) |
| JN42 | [At full size, 0.5.0 had fewer good batches than the release before it](JN42-full-size-may-have-regressed.md) |
| JN43 | [At full size, a receipt takes seconds, or the deposit gets 503](JN43-receipts-are-slow-at-full-size.md) |
| JN44 | [During an upgrade that changes the readers, a lab can refuse sound files with 503](JN44-two-readers-race-in-an-upgrade.md) |
| JN45 | [Under ordinary faults, fewer than 98% of the batches can be good](JN45-chaos-misses-its-goal.md) |
| JN46 | [A gateway that has missed an accepted loss goes on without the lab](JN46-gateway-misses-an-accepted-loss.md) |
| JN49 | [`status` calls a replica well although its log's file hangs](JN49-status-misses-a-hanging-log.md) |
| JN50 | [Clients stay at a gateway that reaches only some labs](JN50-clients-stay-at-a-partly-cut-gateway.md) |
| JN51 | [The documents promise some things that do not hold](JN51-documents-promise-too-much.md) |
| JN53 | [The code of 0.5.0 has not had the long checks](JN53-long-checks-did-not-run.md) |
| JN54 | [Bugs that only a seed of the simulation shows have no lasting test](JN54-seeds-are-not-kept-as-scenes.md) |
| JN55 | [The lab's simulation excuses more than it did](JN55-simulation-was-eased.md) |
| JN56 | [The lab's simulation leaves out code that has had bugs](JN56-simulation-leaves-out-code.md) |
| JN57 | [Four deleted scenes of replacements have no successor](JN57-deleted-scenes-have-no-successor.md) |
| JN58 | [The promise check missed a planted bug that spoils one query in 1,000](JN58-check-missed-a-planted-bug.md) |
| JN59 | [Most of the audit, and the check of advisories, did not run for 0.5.0](JN59-some-checks-did-not-run.md) |
| JN60 | [Several tests were eased, and the property tests have one seed in CI](JN60-other-tests-were-eased.md) |
| JN61 | [In a dispute, the operator sees only the first number that differs, and can keep the wrong history](JN61-dispute-shows-only-one-number.md) |
| JN62 | [Near its limit the mesh fails abruptly, and a short stop spoils seconds](JN62-mesh-fails-abruptly.md) |
| K21 | [A small shift that few ions show passes for an isotope peak](K21-small-shifts-are-lost.md) |
| K30 | [Faulty memory can make an answer wrong](K30-faulty-memory-and-lying-members.md) |
| K39 | [A faulty or hostile aggregator can forge hits, and search under any researcher's name](K39-aggregator-can-forge-hits.md) |
| K41 | [A daily budget is granted again after a cut or a lost disk](K41-budget-is-granted-again.md) |
| K48 | [A large batch can wait for a stopped node](K48-large-batch-waits-for-a-stopped-node.md) |
| K49 | [The target's full load is not carried](K49-full-load-is-not-carried.md) |
| K50, K51 | [A gateway's quota refuses more than it must](K50-quota-refuses-too-much.md) |
| K52, K53 | [Healthy labs are dropped after a repair, or while other nodes fail](K52-healthy-labs-are-dropped.md) |
| K54 | [Some sound tables and batches are refused](K54-some-sound-tables-are-refused.md) |
| K56, CO14 | [If the directory and a lab's whole machines go back, a deposit or a withdrawal is lost in silence](K56-loss-that-no-gateway-saw.md) |
| K84 | [If most keepers are lost together, a restarted directory needs the administrator](K84-most-keepers-are-lost-together.md) |
| K91 | [After an orderly shutdown, the directory waits for the last nodes that stopped](K91-orderly-shutdown-waits-for-its-last-nodes.md) |
| K92 | [A new leader forgot which keepers were stopped cleanly](K92-new-leader-forgets-clean-stops.md) |
| LG2 | [A lab that is asked although no window touches its bins charges for that](LG2-lab-that-is-asked-in-vain-charges.md) |
| LG3 | [A file's name can put a formula into `psms.pin`](LG3-pin-file-can-have-a-formula.md) |
| LG4 | [A leaf keeps the bins and the summary of a lab that has left it](LG4-leaf-keeps-a-former-labs-bins.md) |
| LG5 | [`unbind-account --all` can lock everybody out, and its cure readmits a wrong account](LG5-allowing-all-again-readmits-a-wrong-account.md) |
| LG6 | [A sync that is repeated as it was typed revokes those whom a later sheet has listed](LG6-retyped-sync-revokes-later-newcomers.md) |
| LG7 | [Listing somebody again after a revocation undoes an earlier removal from a group](LG7-relisting-undoes-an-earlier-removal.md) |
| LG8 | [An unbinding misses a token that both the folder and the directory have lost](LG8-unbinding-misses-a-token-that-both-have-lost.md) |
| LM1 | [A gateway that is cut off from the directory and the administrator obeys a revoked token for as long as the cut lasts](LM1-removal-misses-a-cut-off-gateway.md) |
| LM2 | [A researcher who may search a lab can read most of its contexts](LM2-researcher-reads-most-contexts.md) |
| LM3 | [New gateways still get the precursor bins of a withdrawn deposit](LM3-bins-outlast-a-withdrawal.md) |
| N14 | [A heavy load that comes in bursts is still refused long after a fault](N14-load-in-bursts-is-refused-after-a-fault.md) |
| O5, O6, O7, K45 | [`status` calls a broken mesh well, or blames well nodes](O5-status-misjudges-nodes.md) |
| OP1 | [After a lab gains a third node, a cut-off node gives withdrawn deposits and misses new ones](OP1-third-node-leaves-a-cut-off-peer-stale.md) |
| OP2 | [A move by way of a further node has no handover: the revoked machine gives withdrawn deposits](OP2-move-by-a-further-node-has-no-handover.md) |
| OP9 | [A replaced machine comes back through a leaf that missed its revocation, and gives `complete` answers by its old policy](OP9-leaf-misses-the-revocation-of-a-moved-lab.md) |
| P30 | [the registrar refuses a further node that was invited early](P30-early-further-node-is-refused.md) |
| PG1 | [The table of sightings is barely readable, also on a laptop](PG1-sightings-are-barely-readable.md) |
| PG2 | [On a phone the answer about sightings ends up above the screen](PG2-answer-is-above-the-screen.md) |
| PG3 | [Two of the page's downloads do not name the missing lab](PG3-downloads-hide-the-missing-lab.md) |
| PG4 | [The page says that no lab holds a similar spectrum, although a lab holds that very one](PG4-page-denies-a-held-spectrum.md) |
| PG5 | [A mistake, or a failed repeat, still destroys a finished result](PG5-mistake-destroys-a-result.md) |
| PG6 | [Sightings are lost by a reload, and by an outage in their middle](PG6-sightings-are-lost.md) |
| PG7 | [A raised deadline does not reach sightings or *Which labs hold …?*](PG7-raised-deadline-is-ignored.md) |
| PG8 | [One spectrum's sightings are saved under the whole file's name](PG8-part-is-saved-as-the-whole.md) |
| PG9 | [The keyboard's focus does not follow the sightings](PG9-focus-does-not-follow.md) |
| PG10 | [Sightings lack two hints that other answers give](PG10-sightings-lack-hints.md) |
| PG11 | [A token that is changed during a restore searches the earlier user's file](PG11-new-token-searches-the-earlier-file.md) |
| PG12 | [A copy of a tab deletes the first tab's saved result](PG12-copied-tab-deletes-a-result.md) |
| PG13 | [Some of the page's messages do not say what to do](PG13-messages-are-rough.md) |
| RE1 | [`not_detected` is said of a protein that the labs hold only at another charge](RE1-protein-held-at-another-charge-is-not-detected.md) |
| RE2 | [A `psm_utils.tsv` that 0.5.0 wrote is deposited with its weak matches](RE2-psm-utils-table-of-050-deposits-weak-matches.md) |
| RE3 | [A run with a label that has no reporter ions is `not_detected` if ten plain peptides match](RE3-label-without-reporter-ions.md) |
| RE4 | [`follow` takes a new mesh at an old address for the old one, and hides a match that both have](RE4-new-mesh-at-an-old-address.md) |
| RE5 | [The table of `seen` says that no lab has seen an ion trap's scan, and only a warning corrects it](RE5-table-says-nobody-saw-an-ion-traps-scan.md) |
| T2, T11, T14 | [Some faults were never tried](T2-some-faults-were-never-tried.md) |
| T13 | [Tests that have failed once, or only on busy cores](T13-tests-that-failed-once.md) |
| TF3 | [One spelling of a lost methionine gives two peptides, so look-ups miss a lab and matches turn `weak`](TF3-lost-methionine-makes-two-peptides-of-one.md) |
| TH6 | [A plain upload doubles live scans with no warning, at a node whose tables lack that deposit](TH6-receipt-is-silent-about-what-it-could-not-compare.md) |
| TL6 | [Three gzipped uploads hold every parser, and another curator waits](TL6-gzipped-uploads-hold-every-parser.md) |
| TS7 | [A late adoption without a body publishes a file that was set aside after it was sent](TS7-late-adoption-takes-a-later-file.md) |
| TT6 | [Two dropped nodes confirm changes together, which the remaining lab of two misses](TT6-two-dropped-nodes-confirm-together.md) |
| UP1 | [A replacement that was repeated under 0.5.0 makes the next plain one get 428](UP1-repeat-under-050-passes-for-a-keeping.md) |
| US8 | [A scan is no longer seen once it has its label](US8-labelled-scan-is-no-longer-seen.md) |
| US11 | [A corrected dataset leaves the wrong accession in every USI](US11-usi-outlasts-a-corrected-dataset.md) |
| US12 | [A sighting cannot be traced once its run is labelled](US12-sighting-cannot-be-traced-after-labels.md) |
| US14 | [One tie stops a whole run in the archive's recipe, and the message blames the wrong file](US14-one-tie-stops-a-whole-run.md) |
| V5 | [One bad disk can stop a directory whose replicas all skipped a withdrawal](V5-replayed-log-stops-replicas-that-agreed.md) |
| V7 | [One crash stops a directory of three that has a replica down](V7-one-crash-stops-the-directory.md) |
| W212 | [An earlier backup takes revocations that a revoked replica could make up](W212-earlier-backup-trusts-a-revoked-replica.md) |
| W241 | [A run whose replacement is lost in a restore has no reading left](W241-withdrawal-outlasts-its-replacement.md) |
| W294 | [A gateway that was short of CPU completed nothing, and refused late](W294-gateway-short-of-cpu-collapses.md) |
| W300 | [After an orderly shutdown, one replica that does not return stops all searches](W300-shutdown-needs-every-replica.md) |
| W500 | [A lab's work for each change grows with its history](W500-a-labs-work-grows-with-its-history.md) |
| W575 | [One abandoned machine can take receipts' numbers from two damaged ledgers](W575-abandoned-machine-outranks-damaged-ledgers.md) |
| W602 | [A lab that learns of half a million retirements at once is `stalled` for 10 s](W602-mass-of-retirements-stalls-a-lab.md) |
| W650 | [A restarted directory of hundreds of keepers can need minutes to open](W650-wide-mesh-does-not-survive-a-restart.md) |
| W651 | [A disk of an abandoned history is merged into a lab that has gone on](W651-failed-schedules-of-the-third-million.md) |
| WR3 | [A settlement can drop the reading of a run that has a receipt](WR3-another-reading-than-the-receipts.md) |

## Inherent limits

| Id | What happened |
|---|---|
| F31 | [a gateway that was frozen with its clocks answers late](F31-frozen-gateway-answers-late.md) |
| F435 | [a lab that blocks its first researcher while it is cut off still shows them its bins](F435-first-block-while-cut-off.md) |
| K20 | [A table's row is saved on another peptide's spectrum](K20-row-is-saved-on-another-spectrum.md) |
| K25 | [A text file that is cut exactly between two entries is saved as whole](K25-file-cut-between-entries-is-saved.md) |
| K26 | [A true match is left out of a deposit](K26-true-matches-are-lost.md) |
| K37 | [A permitted researcher can slowly copy a lab](K37-researcher-can-copy-a-lab.md) |

## Fixed

| Id | What happened |
|---|---|
| A1 | [revoked keys worked while a replica restarted](A1-revoked-keys-at-a-restart.md) |
| A2 | [one disk from before a restore split the directory for good](A2-abandoned-disk-splits-directory.md) |
| A3 | [a replica that was given up woke, stayed healthy and served old reads](A3-given-up-replica-serves-old-reads.md) |
| A4 | [a starting node served a revoked peer](A4-starting-node-serves-revoked-peer.md) |
| A5 | [a withdrawal got 200, and the lab's other node went on giving the hits](A5-refused-connection.md) |
| A6 | [`withdraw 1 --lab lab-0001` erased another lab's deposit](A6-ignored-flags.md) |
| A7 | [`withdraw DIGEST` withdrew nothing, and `lab watch` deposited a withdrawn run again](A7-old-list.md) |
| A8 | [two nodes ran on one `data_dir`](A8-two-nodes-on-one-folder.md) |
| A9 | [an old or swapped segment file passed every check](A9-segment-of-another-layer.md) |
| A10 | [a ledger that could not be read was overwritten, and a withdrawn deposit came back](A10-unread-ledger.md) |
| A11 | [a node that could not save a block ignored it](A11-unsaved-block.md) |
| A12 | [one flipped bit in `policy.toml` deleted a block at both nodes](A12-policy-rot.md) |
| A13 | [a delayed `add-to-group` or `reinstate-lab` undid a later removal](A13-late-command-undoes-removal.md) |
| A14 | [revoking by name succeeded, and missed the live key](A14-revocation-by-name-misses.md) |
| A15 | [a frozen gateway answered from its old view](A15-frozen-gateway.md) |
| A16 | [withdrawn data stayed on the disk of a healthy node](A16-withdrawn-data-stays.md) |
| A17 | [a log file that could not be opened never counted as lost](A17-unopenable-file-never-lost.md) |
| A18 | [the daily check of the log read the page cache](A18-check-reads-the-cache.md) |
| AS1 | [With Google, the former holder of an address can log in under a listed name, and keep it](AS1-former-holder-of-an-address-takes-a-name.md) |
| AS2 | [With Keycloak on LDAP, a newcomer logs in as the leaver whose user name they got](AS2-reused-subject-gets-another-persons-name.md) |
| AS3 | [While one replica is down, a clean restart of another's container stops the directory if that has an init](AS3-replica-under-an-init-leaves-no-witness.md) |
| AS4 | [While one replica is down, a clean restart of another stops the directory if systemd has cleaned `/dev/shm`](AS4-removed-witness-goes-unnoticed.md) |
| AS7 | [With Entra ID and the default settings, nobody can log in](AS7-entra-id-admits-nobody.md) |
| AS8 | [With Entra ID, a new client locks everybody out of their names](AS8-new-client-locks-everybody-out.md) |
| AS9 | [With AD FS, no login begins](AS9-both-names-of-the-page-stop-every-login.md) |
| AS11 | [On NFS, a power cut leaves spectra that no withdrawal erases](AS11-nfs-keeps-unfinished-uploads.md) |
| AS14 | [One sound login is refused, and two refusals give the wrong reason](AS14-sound-replies-of-a-provider-are-refused.md) |
| B1 | [MS2PIP 4's libraries got modifications on the wrong residue](B1-modification-on-the-wrong-residue.md) |
| B2 | [Python and the web page dropped entries that the commands read](B2-python-drops-entries.md) |
| B3 | [Python called a run complete, with a coverage that its hits contradicted](B3-uneven-coverage-was-hidden.md) |
| B4 | [`lab watch` deposited a half-written file](B4-watch-sent-half-a-file.md) |
| B5 | [zeroed blocks dropped spectra without a word](B5-zeroed-blocks.md) |
| B6 | [`follow` lost matches](B6-follow-lost-matches.md) |
| B7 | [a resumed `identify` kept a withdrawn deposit's matches, and said `complete`](B7-identify-kept-withdrawn-matches.md) |
| B8 | [a row counter in a PIN beat the exact title](B8-row-counter-in-a-pin.md) |
| B9 | [an MSP file that was cut between two peak lines was deposited](B9-cut-msp.md) |
| B10 | [mzTab named the wrong scan of an mzXML run](B10-mztab-names-the-wrong-scan.md) |
| B11 | [`lab watch` deposited a run twice](B11-watch-deposited-a-run-twice.md) |
| B12 | [a disk's passing error was blamed on the file](B12-disk-error-blamed-on-file.md) |
| B13 | [commands ended where they should have waited](B13-commands-ended-too-soon.md) |
| B14 | [`lookup --json` did not end with one JSON object](B14-lookup-json-on-many-lines.md) |
| B15 | [`join` could end without ever showing the curators' token](B15-join-never-showed-the-token.md) |
| B15 | [Butyryl and Lactylation were named Crotonaldehyde and Carboxyethyl](B15-names-of-isomers.md) |
| C1 | [one peptide of 1 KB stopped a gateway](C1-slow-peptides.md) |
| C2 | [one lab filled every replica's memory and disk](C2-lab-fills-the-log.md) |
| C3 | [a lab's unread replies filled a replica](C3-unread-replies.md) |
| C4 | [eight frames from one lab took a leaf to 2 GB](C4-lab-swells-a-leaf.md) |
| C5 | [one lab's retirements stalled the directory](C5-retirements-stall-the-directory.md) |
| C6 | [a long deadline escaped the control of overload](C6-long-deadline.md) |
| C7 | [standard searches for a very common peptide kept a lab from everybody else](C7-common-peptide-blocks-lab.md) |
| C8 | [costly searches shut others out of a lab](C8-costly-searches-shut-others-out.md) |
| C9 | [revocations took over 10 s](C9-revocations-take-over-10-s.md) |
| C10 | [one curator stopped all deposits, and one invitation all joins](C10-one-client-stops-deposits-or-joins.md) |
| C11 | [every user of a lab's machine could read its index](C11-index-readable-by-every-user.md) |
| C12 | [a blocked researcher learnt the bins of a lab that was down](C12-unknown-guard.md) |
| C13 | [a day's budget was granted twice by a node whose midnight came late](C13-late-midnight.md) |
| C14 | [`status` took a lab's word for a fact](C14-status-believes-a-lab.md) |
| CH1 | [A request that is delayed across an accepted loss replaces another deposit](CH1-late-request-meets-a-number-given-anew.md) |
| CH2 | [A repeated withdrawal misses a `--revive` whose record is on its way](CH2-withdrawal-misses-a-revival-whose-record-is-on-its-way.md) |
| CH3 | [An adoption undoes a later withdrawal, or takes files that its curator never saw](CH3-adoption-undoes-a-later-change.md) |
| CL1 | [Two `lab watch --convert` on one folder deposit a run with another run's spectra, or half of its own](CL1-second-watcher-swaps-converted-runs.md) |
| CL2, US1, SU6 | [`lab watch --keep-unidentified` undoes a confirmed correction of a context, and shows removed fields again](CL2-labels-undo-a-corrected-context.md) |
| CL3 | [Python returns the results of a table's rows in another order](CL3-python-reorders-a-tables-rows.md) |
| CL5 | [`samples.tsv` says `not_detected` of a group whose specific peptide is identified in that file](CL5-group-is-not-detected-beside-its-peptide.md) |
| CL6 | [`lab watch --once` exits with 0 although a run is held, or its file or table is cut off](CL6-once-succeeds-beside-a-failed-table.md) |
| CL7 | [A merge calls a positive sample `not_detected`, if a context was corrected between runs with `--where`](CL7-merge-takes-a-filtered-out-deposit-for-searched.md) |
| CL9 | [Python's `identify(table, output=...)` writes an SSL and an mzTab that point to other spectra of the run's file](CL9-python-table-output-names-the-wrong-spectra.md) |
| CL10 | [One broken connection lets `lab watch` bring back a run whose withdrawal was confirmed](CL10-approved-replacement-revives-a-withdrawn-run.md) |
| CL11 | [A watched run does not get its labels by itself, and approving it doubles the run](CL11-watched-run-never-gets-its-labels.md) |
| CL12 | [`lab watch --search` replaces a library's own labels if its first entry is a decoy](CL12-search-replaces-a-librarys-own-labels.md) |
| CL13 | [`lab approve --all` replaces only one run, and the others are held again](CL13-approving-all-replaces-only-one-run.md) |
| CL14 | [With no fault, `lab watch` revives a run that is withdrawn while an approved file is on its way](CL14-approval-covers-a-later-withdrawal.md) |
| CL15 | [A merge that is given only the FASTA file drops the runs' background](CL15-merge-drops-the-runs-background.md) |
| CL19 | [An approved file is uploaded for ever, and `lab watch --once` never ends](CL19-approved-file-is-sent-for-ever.md) |
| CO1, SU8 | [Any replacement brings back the scans of a file that was withdrawn without a number](CO1-replacement-revives-a-withdrawn-file.md) |
| CO2, CL17 | [`--keep-unidentified --replace` doubles another live deposit, whose scans then outlast their withdrawal](CO2-whole-run-doubles-another-deposit.md) |
| CO3, CL16 | [A bare `--replace` with `--keep-unidentified` erases the deposit of another table or run of the same file](CO3-whole-run-takes-another-tables-deposit.md) |
| CO4 | [A withdrawal leaves the whole run on the disk, if its upload without a table was set aside](CO4-withdrawal-leaves-the-whole-run.md) |
| CO5 | [After a withdrawal on a full disk, a lab stays out of all sightings although the disk has room again](CO5-sightings-stay-behind-after-a-full-disk.md) |
| CO6, CL18 | [A late upload of labels withdraws and erases a later deposit](CO6-late-labels-erase-a-later-deposit.md) |
| CO7 | [After a lab was shown a withdrawn file, its other nodes take those scans for ten more minutes](CO7-other-node-misses-the-shown-scans.md) |
| CO8 | [Two unrelated whole runs pass for copies if each has a scan with the same few peaks](CO8-stray-peak-makes-two-runs-one.md) |
| CO9 | [Just after a failed upload, a late `--replace` erases a later deposit](CO9-failed-upload-lets-a-late-replace-through.md) |
| CO10 | [A revival that was called off is published all the same](CO10-called-off-revival-comes-back.md) |
| CO11, JN8 | [A withdrawal on a full disk forgets the deposit's scans](CO11-withdrawal-on-a-full-disk-forgets-its-scans.md) |
| CO13, JN9 | [Withdrawn scans come back if they are rounded and merged with others](CO13-rounded-scans-come-back-among-others.md) |
| D1 | [a clock that slipped by 2 s removed a node for 18 minutes](D1-clock-slip.md) |
| D2 | [an idle mesh refused most batches after a hiccup](D2-cut-outlives-its-cause.md) |
| D3 | [refusals lasted 8 to 14 s after a fault](D3-refusals-outlast-the-fault.md) |
| D4 | [a slow lab that stopped held every look-up and costly search for 20 s](D4-stopped-slow-lab.md) |
| D5 | [an answer on a new connection got 200 and half a body](D5-answer-cut-on-new-connection.md) |
| D6 | [a paused gateway answered late over TLS](D6-paused-gateway-late-over-tls.md) |
| D7 | [a leaf with slow links to its labs was never avoided](D7-slow-leaf-is-never-avoided.md) |
| D8 | [asking one slow lab by name got others refused](D8-one-slow-lab-gets-others-refused.md) |
| D9 | [a long reply passed for a stall](D9-long-reply-passes-for-a-stall.md) |
| D10 | [withdrawals hid a healthy lab from a gateway that was cut off](D10-withdrawals-hid-a-healthy-lab.md) |
| D11 | [a lab was missing although another of its nodes was healthy](D11-other-node-never-asked.md) |
| D12 | [one open search locked its researcher out](D12-open-search-locks-out.md) |
| D12 | [one failed start of a thread left a lab `overloaded`](D12-thread-that-did-not-start.md) |
| D13 | [a gateway that was stopped just as it wrote answered late](D13-stopped-gateway-answers-late.md) |
| D14 | [the audit dated an answer by the hang-up that followed it](D14-audit-dates-answer-by-hang-up.md) |
| D15 | [a lab stayed missing after its router forgot its connections](D15-lab-missing-after-router-restart.md) |
| D16 | [one replica's trouble during a withdrawal left a healthy lab `behind`](D16-behind-during-a-withdrawal.md) |
| D16 | [overload was called `unreachable`, and batches were refused beside a refill](D16-overload-called-unreachable.md) |
| DF1 | [`identify --fasta` sends the file's peptides to every lab](DF1-fasta-peptides-go-to-every-lab.md) |
| DF2 | [`extend-tokens NAME` extends a login's token beyond its row's date](DF2-extend-tokens-passes-a-rows-date.md) |
| DF3 | [`lab watch` can convert a `.wiff2` run while its data are still being written](DF3-growing-wiff2-counts-as-settled.md) |
| E1 | [one closed port at the leader stopped the directory](E1-closed-port-stops-directory.md) |
| E2 | [five replicas could not spare two](E2-five-replicas-cannot-spare-two.md) |
| E3 | [a returning replica never caught up](E3-replica-never-catches-up.md) |
| E4 | [one refused file, a slow link or a peer's hung disk stopped a lab's node](E4-copies-between-nodes.md) |
| E5 | [the directory outgrew any machine](E5-directory-outgrows-memory.md) |
| E6 | [every answer repeated every withdrawal ever made](E6-answers-repeated-every-withdrawal.md) |
| E7 | [an old lab restarted slowly, and listing its deposits stalled it](E7-old-lab-restarted-slowly.md) |
| E8 | [a rebuild starved beside one busy process](E8-rebuild-starves.md) |
| E9 | [a clock that was ahead once shut out the administrator, or the whole mesh](E9-certificates-from-the-future.md) |
| E10 | [a snapshot stalled the directory, and a far gateway never read it](E10-snapshots-and-pages-stall.md) |
| E11 | [following the guide after a restore revoked good keys, and renewals dropped host names](E11-guide-revokes-good-keys.md) |
| E12 | [a silent name server or address kept a node out](E12-silent-name-server-keeps-node-out.md) |
| E13 | [`status`, `/healthz` and a benchmark said what was not so](E13-health-that-lies.md) |
| E13 | [a removed `index/` stopped all deposits, while `/healthz` gave 200](E13-lost-index-folder.md) |
| E14 | [`up` never resumed after a year, or once its first researcher was revoked](E14-up-does-not-resume.md) |
| E15 | [an old policy took no block, and a full log of searches dropped new ones](E15-old-names-and-old-days.md) |
| F17 | [`admin` and `join` took a file that they could not read for one that is absent](F17-unreadable-passes-for-absent.md) |
| F18 | [a replica that could not rewrite its log stayed healthy, and kept withdrawn names](F18-replica-hides-failed-rewrite.md) |
| F21 | [zeroed blocks in a FASTA file gave peptides to the wrong protein](F21-zeroed-blocks-in-fasta.md) |
| F25 | [`follow` lost matches after a restore that it had not seen](F25-follow-missed-an-unseen-restore.md) |
| F26 | [an error of the disk could leave part of a run out of its deposit](F26-first-pass-hid-a-disk-error.md) |
| F29 | [`as_of` with another gateway's counts found healthy labs `behind`](F29-as-of-from-another-gateway.md) |
| F30 | [a directory that had just been restored obeyed revoked keys](F30-restored-directory-obeys-revoked-keys.md) |
| F32 | [a gateway on TLS fell behind for seconds at 70% of the limit](F32-tls-gateway-falls-behind.md) |
| F49 | [two nodes could overwrite each other's policy](F49-shared-policy-file.md) |
| F50 | [a removed `log/` stopped all deposits, while the lab passed for healthy](F50-removed-log.md) |
| F55 | [one replica's word shut good keys out for good](F55-false-revocations-at-a-start.md) |
| F56 | [a directory of one replica stopped serving when it was idle](F56-idle-single-replica-stops-serving.md) |
| F61 | [an even run was called uneven](F61-even-run-called-uneven.md) |
| F69 | [restoring an old deposit from its file could change its peptides](F69-restore-changes-old-peptides.md) |
| F70 | [a table that was cut in its last cell got a rejected match deposited](F70-cut-table.md) |
| F75 | [a lab that was frozen with its clocks vouched for an old pin](F75-frozen-lab-vouches.md) |
| F85 | [`withdraw DIGEST` succeeded, and the deposit appeared afterwards](F85-withdraw-passes-over-unsettled-deposit.md) |
| F86 | [a policy on a disk that was not mounted let everybody in](F86-policy-on-an-unmounted-disk.md) |
| F87 | [a node whose write of the policy hung passed for healthy](F87-hung-policy-write.md) |
| F90 | [one lost file of records kept revocations from coming back](F90-lost-file-blocks-revocations.md) |
| F91 | [a lost file and one replica that was down kept another out](F91-lost-file-keeps-a-replica-out.md) |
| F92 | [a replica that was often restarted kept every record in memory](F92-restarts-keep-volumes-in-memory.md) |
| F93 | [one lab's searches of its own history slowed every other lab](F93-lab-searches-slow-the-directory.md) |
| F94 | [a gateway waits for a file that only a lab which is down can give back](F94-lost-file-blinds-gateways.md) |
| F95 | [a lab with many retirements cost the gateway its whole list by refusing](F95-a-lab-that-says-it-differs.md) |
| F100 | [bursts of searches just within their allowance kept a lab from others](F100-bursts-within-the-allowance.md) |
| F105 | [a date in a run's name was taken for the scan](F105-date-taken-for-a-scan.md) |
| F113 | [a lab of three was `unproven` on a new link](F113-unproven-on-a-new-link.md) |
| F114 | [a gateway that is frozen with all its aggregators and the whole directory answers from its old view](F114-frozen-hub.md) |
| F115 | [a lab's list asks for a file that is being withdrawn](F115-list-asks-for-a-withdrawn-file.md) |
| F116 | [a healthy lab was `behind` as the directory came back](F116-behind-as-the-directory-returns.md) |
| F117 | [a mere restart of the directory made clients search everything again](F117-restart-made-clients-search-everything.md) |
| F118 | [one lost packet doubled the queue at the labs](F118-lost-packet-doubles-a-queue.md) |
| F120 | [a peer's deposits hold up a withdrawal at a far node](F120-peers-deposits-hold-up-withdrawal.md) |
| F140 | [a gateway believes a witness whose machine was frozen at the same time as its own](F140-two-frozen-machines.md) |
| F145 | [two nodes of a lab could hold different peptides under one number](F145-two-readings-of-one-file.md) |
| F150 | [a file of records that could not be read stopped its replica](F150-unreadable-file-stopped-a-replica.md) |
| F151 | [a lost file of records kept suspicions from being settled](F151-lost-file-kept-suspicions-alive.md) |
| F160 | [a newcomer lacked a lab for some seconds, behind a queue of long deadlines](F160-newcomer-behind-long-deadlines.md) |
| F190 | [a cut-off gateway lost far labs that deposit, and had the others search twice](F190-deposits-hide-a-far-lab.md) |
| F195 | [the directory gave one number to two readings of a file](F195-number-given-to-a-second-reading.md) |
| F196 | [an old deposit that the command rewrote was not always restored from its files](F196-rewritten-deposit-is-not-restored.md) |
| F205 | [a load that began around a fault is refused for long after it](F205-heavy-researcher-refused-after-a-fault.md) |
| F206 | [a moment's silence put a lab's long queue on its link twice](F206-long-queue-hedged-onto-its-own-link.md) |
| F207 | [`identify` lost a slow lab as soon as it had company](F207-identify-loses-a-slow-lab.md) |
| F210 | [some ways of writing a date were still taken for a scan](F210-other-dates-taken-for-a-scan.md) |
| F220 | [a healthy lab that has just deposited is `unproven`](F220-slow-read-leaves-lab-unproven.md) |
| F221 | [a flood of the widest ordinary searches cost another researcher some batches](F221-flood-of-wide-searches-costs-others.md) |
| F230 | [a file that is sent again beside its withdrawal got a misleading 503](F230-repeat-beside-a-withdrawal.md) |
| F231 | [a leaf that turned deaf got a healthy lab called `stalled`](F231-deaf-leaf-calls-a-lab-stalled.md) |
| F232 | [after a power cut everywhere, small labs were `behind` for over 5 s](F232-small-lab-behind-after-a-power-cut.md) |
| F233 | [answers stay partial for over 5 s after a far-flung directory restarts](F233-restart-of-a-far-directory.md) |
| F234 | [an election in the directory cost a few answers a far lab](F234-election-costs-far-labs.md) |
| F250 | [a healthy lab was missing while it indexed a deposit](F250-slow-index-leaves-lab-missing.md) |
| F251 | [a node of three that was frozen with its leaf vouched for an old pin](F251-frozen-node-of-three.md) |
| F260 | [without a timer for its thread, a stopped gateway can answer late](F260-no-timer-outside-linux.md) |
| F261 | [a blocked signal silenced the timer before a gateway's write](F261-blocked-signal-silences-the-timer.md) |
| F310 | [after an upgrade, the same command published a withdrawn file again](F310-withdrawn-old-deposit-returns.md) |
| F311 | [a place in the file stood in for a doubtful scan](F311-place-beats-a-doubtful-scan.md) |
| F312 | [an old upload without a receipt can be deposited a second time](F312-unrecorded-old-upload-is-duplicated.md) |
| F320 | [one node of an earlier era lost a lab whose other nodes were current](F320-node-of-an-old-era.md) |
| F321 | [a gateway whose clock leaps ahead drops a request](F321-clock-leap-drops-a-request.md) |
| F330 | [a leaf's window stayed shut for requests without spectra](F330-window-stays-shut.md) |
| F331 | [a lab that withheld its pongs could make its leaf remember requests without end](F331-withheld-pongs-fill-a-window.md) |
| F332 | [one slow lab gets a researcher's wide batches refused](F332-slow-lab-gets-batches-refused.md) |
| F333 | [after a stop, a lab on a thin link stays shed from a run](F333-thin-lab-stays-shed-after-a-stop.md) |
| F334 | [an overloaded lab is called `stalled` when one leaf stops hearing it](F334-overloaded-lab-is-called-stalled.md) |
| F350 | [a retired deposit kept its hits while the gateways were cut off from the directory](F350-retired-deposit-keeps-its-hits.md) |
| F351 | [a `policy trust` that was given up undid a later block](F351-late-trust-undoes-block.md) |
| F352 | [after a restore, a gateway could rule a lab out for deposits that have receipts](F352-restore-hides-deposits-from-a-gateway.md) |
| F353 | [a restore gave the numbers on receipts to other files](F353-restore-renumbers-receipts.md) |
| F360 | [`lab watch` deposited a withdrawn run again from its renamed copy](F360-renamed-copy-revives-a-run.md) |
| F361 | [a side chain's modification moved to a terminus that had its own](F361-side-chain-moves-to-a-taken-terminus.md) |
| F362 | [`lab watch` that started before its share deposited a run again](F362-watch-starts-before-its-share.md) |
| F363 | [a run whose name is not ASCII did not find its identifications](F363-run-names-beyond-ascii.md) |
| F364 | [`lab watch` passed over a new file under an old run's name in silence](F364-new-file-under-an-old-name.md) |
| F365 | [a blib's unknown modification was saved as a usual one near it](F365-blib-renames-an-unknown-modification.md) |
| F366 | [with `--skip-invalid`, another run's table gave a deposit of only wrong peptides](F366-table-of-another-run.md) |
| F367 | [Python and the web page read some mzML otherwise than the commands](F367-python-and-page-misread-mzml.md) |
| F368 | [a first cysteine with +57.021 and -17.027 had two names](F368-pyro-carbamidomethyl-has-two-names.md) |
| F370 | [after a restore, a new lab got another lab's id](F370-two-labs-get-one-id.md) |
| F371 | [a used invitation gave a revoked key a new certificate](F371-used-invitation-certifies-revoked-key.md) |
| F372 | [a lab that first started after a restore never became a member again](F372-restore-strands-a-new-lab.md) |
| F373 | [`join` could not read its invitation from a pipe](F373-join-cannot-read-a-pipe.md) |
| F374 | [`up` never resumed once one of its gateways was revoked](F374-up-waits-for-a-revoked-gateway.md) |
| F380 | [a gateway dropped its longer batches 2 s after SIGTERM](F380-sigterm-drops-long-batches.md) |
| F381 | [at SIGTERM a gateway dropped the requests that it had not yet read](F381-sigterm-drops-unread-requests.md) |
| F382 | [a leaf that lost its labs cost batches those labs, although its twin was sound](F382-cut-leaf-uses-up-the-hedges.md) |
| F383 | [after a leaf's clock had slipped, batches lacked its labs with nearly all their time left](F383-slipped-leaf-costs-healthy-labs.md) |
| F390 | [a gateway that could not reach the directory's leader kept losing far labs](F390-gateway-without-the-leader.md) |
| F391 | [with a healthy directory, a lab of three with one node left was `unproven`](F391-short-deadline-calls-a-lab-unproven.md) |
| F392 | [a row for a scan that the run lacks went to the spectrum in that place](F392-place-stands-in-for-an-absent-scan.md) |
| F395 | [a retirement does not reach a part of the mesh in which no node hears the directory](F395-retirement-misses-a-cut-off-lab.md) |
| F396 | [an election in the directory can cost a few answers a far lab that has just withdrawn a deposit](F396-election-costs-labs-that-withdraw.md) |
| F410 | [the runs of a Crux search were taken for one](F410-crux-runs-taken-for-one.md) |
| F411 | [one gateway's bad certificate ended a search](F411-bad-certificate-ends-a-search.md) |
| F412 | [`follow` never searched the end of a file that is above a lab's budget](F412-follow-starves-later-batches.md) |
| F420 | [a backup could undo a removal that was made while the directory ran on empty disks](F420-backup-undoes-a-removal-of-another-key.md) |
| F425 | [a residue's whole mass was taken for a rare modification](F425-whole-mass-taken-for-a-rare-shift.md) |
| F426 | [an mzML that was damaged in the middle counted as cut off](F426-damaged-xml-counts-as-cut-off.md) |
| F427 | [Python and the web page cut ids at 250 characters](F427-ids-cut-at-250-characters.md) |
| F428 | [Python and the web page did not read arrays with zstd](F428-zstd-arrays-outside-the-commands.md) |
| F430 | [`lab watch` revived a withdrawn run that was renamed and got another format](F430-renamed-run-in-another-format.md) |
| F431 | [`lab watch` took a new run for the copy of an old one whose name it once had](F431-new-run-taken-for-a-copy.md) |
| F432 | [Crux's column `file_idx` was ignored, and its runs were taken for one](F432-crux-file-idx.md) |
| F433 | [a Latin-1 table made one run of two](F433-latin-1-table-merges-runs.md) |
| F434 | [titles that end in a doubtful number let another run's table pass](F434-doubtful-titles-hide-a-foreign-table.md) |
| F440 | [a chimeric search's own table was refused as another run's](F440-chimeric-table-is-refused.md) |
| F445 | [a lab refused a valid new deposit for good](F445-mark-refuses-a-valid-deposit.md) |
| F446 | [after a restore and a lost disk, a deposit with a receipt was given up](F446-mark-gives-up-a-receipt.md) |
| F450 | [nodes that heard the directory could not tell a cut-off lab of a retirement](F450-retirement-is-not-passed-on.md) |
| F455 | [a cut XML file with a byte order mark was refused as malformed](F455-cut-xml-with-a-byte-order-mark.md) |
| F456 | [Comet's cysteinylation was read as an oxidation](F456-cysteinyl-read-as-oxidation.md) |
| F457 | [a SCIEX run with a few early cycles was refused with a table of places](F457-early-sciex-cycles.md) |
| F460 | [a merged table of unnamed runs passed again, with wrong peptides](F460-merged-table-passes-again.md) |
| F461 | [`lab watch` tied new runs to an old file, and one withdrawal then held back all later ones](F461-new-runs-tied-to-an-old-file.md) |
| F462 | [`lab watch` revived a withdrawn run whose renamed file it had not read](F462-run-that-was-not-read-is-revived.md) |
| F463 | [a run with a Latin-1 file name was no longer found in its table](F463-latin-1-file-name-finds-no-run.md) |
| F464 | [a leaf whose clock leapt by about the deadline ended its requests in silence](F464-leap-ends-requests-in-silence.md) |
| F465 | [the order of two masses on a first residue changed the peptide's name](F465-order-of-masses-changes-the-name.md) |
| F466 | [Python dropped whole spectra before the cut in a packed mzML](F466-python-drops-spectra-before-a-cut.md) |
| F475 | [a gateway started slowly after many changes of groups](F475-gateway-starts-slowly.md) |
| F480 | [`lab watch` takes a copy that never lay beside its run for a new run](F480-late-copy-taken-for-a-new-run.md) |
| F481 | [`lab watch` ties a new run to an old neighbour unless their precursors clearly differ](F481-runs-without-scan-numbers-stay-tied.md) |
| F482 | [`lab watch` takes a copy with other scan numbers and other precursors for a new run](F482-altered-copy-taken-for-a-new-run.md) |
| F483 | [a table of two unnamed runs passed with `--skip-invalid`](F483-two-unnamed-runs-pass-as-one.md) |
| F484 | [runs that a table named only in its titles were taken for one](F484-runs-named-only-in-titles.md) |
| F485 | [a cut-off lab was `behind` once the node that heard of a retirement stopped](F485-lab-behind-once-the-told-node-dies.md) |
| F490 | [after a paused leaf wakes, a lightly loaded mesh can refuse batches](F490-woken-leaf-gets-batches-refused.md) |
| F491 | [as a cut heals, a few answers name a lab that has left](F491-departed-lab-is-missing-as-a-cut-heals.md) |
| F495 | [runs whose names have a blank, or stand in USIs, were still taken for one](F495-runs-with-blanks-are-merged.md) |
| F496 | [many runs that wait for their tables hold up `lab watch`](F496-waiting-runs-delay-watch.md) |
| F497 | [a run that the earlier release deposited is deposited again in another format](F497-old-state-file-lets-a-copy-through.md) |
| F498 | [a request that comes just after a leap of the clock can end in silence](F498-request-after-a-leap.md) |
| F499 | [after a lost disk, a deposit to restore was listed late](F499-deposit-to-restore-is-listed-late.md) |
| F500 | [`lab watch` takes a copy whose peaks were computed anew for a new run](F500-reprocessed-copy-taken-for-a-new-run.md) |
| F501 | [`lab watch` ties a new run to an old neighbour that has the same precursors](F501-runs-with-the-same-precursors-stay-tied.md) |
| F505 | [the web page kept a varying number of the spectra before the cut in a packed file](F505-page-drops-spectra-before-a-cut.md) |
| F506 | [the web page took the tags in an mzML's comments for real](F506-page-reads-comments.md) |
| F507 | [Python refused an mzML whose first line is blank](F507-python-refuses-a-blank-first-line.md) |
| F508 | [one gateway's unintelligible answer ended a search](F508-unintelligible-answer-ends-a-search.md) |
| F515 | [as a cut healed, `complete` answers had hits of a suspended lab and of a retired deposit](F515-expired-view-is-complete.md) |
| F516 | [a gateway that woke from a pause answered a revoked token](F516-woken-gateway-obeys-a-revoked-token.md) |
| F520 | [a retirement that was confirmed just before an outage of the directory kept its hits](F520-retirement-just-before-an-outage.md) |
| F521 | [a node whose disk hung heard of one revocation and of none after it](F521-hung-disk-keeps-a-revoked-gateway-in.md) |
| F522 | [a disk that hung held deposits without an answer, and passed for healthy](F522-hung-disk-holds-deposits-in-silence.md) |
| F523 | [a gateway that was cut off from the directory showed the peaks of a withdrawn deposit](F523-withdrawn-peaks-are-shown.md) |
| F530 | [`lab watch` left an MGF run for good if it came while the lab was down](F530-watch-leaves-an-mgf-run-after-an-outage.md) |
| F531 | [a decoy was deposited if its protein had a comma, as all of MS-GF+'s have](F531-decoys-with-a-comma-are-deposited.md) |
| F532 | [a blank `Modified Peptide` dropped a passing match without a word](F532-blank-modified-peptide-drops-match.md) |
| F533 | [`follow` printed a match again when its spectrum had no title and moved in the file](F533-follow-repeats-untitled-spectra.md) |
| F534 | [MSFragger's table got deamidated peptides saved as unmodified ones](F534-msfragger-table-loses-deamidation.md) |
| F535 | [`lab watch` deposited a withdrawn run again after the lab went back to a backup](F535-watch-revives-a-run-after-a-restore.md) |
| F536 | [`lab watch` left a run for good if a better table came while the lab was down](F536-watch-leaves-a-run-with-a-better-table.md) |
| F537 | [where q-values were estimated, a merged MGF lost all but one spectrum of each scan number](F537-estimate-drops-spectra-of-one-scan-number.md) |
| F540 | [a copy of a running replica restored to its previous snapshot](F540-running-copy-loses-its-log.md) |
| F541 | [`up` erased a lab whose folder of keys was gone](F541-up-erases-a-lab-whose-keys-are-gone.md) |
| F542 | [a backup revived a token that was revoked while the directory ran on empty disks](F542-revoked-token-returns-with-a-backup.md) |
| F543 | [`status` called a healthy lab troubled, on the last word of a removed node](F543-status-blames-a-removed-node.md) |
| F544 | [revoking one lab's node by name shut out another lab's](F544-revoking-a-name-hits-another-lab.md) |
| F545 | [a lab that joined again after losing its keys started without its policy](F545-rejoining-forgets-a-block.md) |
| F546 | [a lab that the directory and the administrator's folder had both forgotten could not be revoked](F546-forgotten-lab-cannot-be-revoked.md) |
| F550 | [an overloaded lab is called `stalled` as one regional falls silent](F550-silent-regional-calls-overloaded-lab-stalled.md) |
| F560 | [a held-up change of policy that names no version can undo a later block](F560-held-trust-without-a-version.md) |
| F561 | [a lab that has left can give a receipt while nothing that remembers its leaving runs](F561-departed-lab-rejoins.md) |
| F562 | [a backup that an earlier release wrote can give a receipt's number to another file](F562-old-backup-publishes-a-false-record.md) |
| F563 | [another run's match is deposited if its table shows no sign of that run](F563-a-few-foreign-rows-pass.md) |
| F564 | [the Rev protein of HIV was taken for a decoy](F564-rev-protein-taken-for-a-decoy.md) |
| F565 | [peptides of unknown mass let another run's table pass](F565-unknown-masses-vouch-for-a-foreign-table.md) |
| F566 | [runs in three more forms of title were taken for one](F566-three-more-forms-of-titled-runs.md) |
| F570 | [`lab watch` left a file as a repeat although the lab had none of its identified spectra](F570-watch-leaves-a-run-that-was-never-deposited.md) |
| F571 | [one withdrawal held back every library that had the same reference spectra](F571-withdrawal-holds-back-other-files.md) |
| F572 | [a merged MGF's own table was refused if three of its spectra were absent](F572-own-table-of-a-merged-file-is-refused.md) |
| F573 | [one run that a table's titles wrote in two forms was taken for two](F573-one-run-in-two-forms-of-title.md) |
| F574 | [the web page searched a damaged mzML.gz without a word](F574-page-takes-a-damaged-packed-mzml.md) |
| F580 | [a gateway that was paused at work obeyed a revoked token as it woke](F580-busy-gateway-wakes.md) |
| F581 | [a thawed gateway gave `complete` answers with hits of a suspended lab](F581-thawed-gateway-hides-a-suspension.md) |
| F582 | [after a paused leaf woke, batches with a long deadline were still refused](F582-woken-leaf-refuses-long-deadlines.md) |
| F583 | [a woken leaf called an idle lab `overloaded` for batches with a long deadline](F583-woken-leaf-calls-idle-labs-overloaded.md) |
| F585 | [a copy without scan numbers revived a withdrawn run, although it had lain beside it](F585-sorted-copy-revives-a-run.md) |
| F593 | [`lab watch` deposited a withdrawn run again if its receipt was lost and the lab went back to a backup](F593-watch-revives-a-run-whose-receipt-was-lost.md) |
| F596 | [on a busy host, a lab on a thin link can still stay shed after a stop](F596-thin-lab-stays-shed-on-shared-cores.md) |
| F600 | [`status` called a damaged lab well](F600-status-calls-a-damaged-lab-well.md) |
| F601 | [`up` erased a log that had been restored without its ledger](F601-up-erases-a-restored-log.md) |
| F602 | [a restart ended the wait of a replica that had dropped its log](F602-restart-forgets-a-dropped-log.md) |
| F605 | [after a restore, `lab watch` left every new library that shared reference spectra with a forgotten one](F605-watch-leaves-new-runs-after-a-restore.md) |
| F606 | [a row with a blank modified peptide lost the deamidation in its `modification_info`](F606-blank-modified-peptide-loses-deamidation.md) |
| F607 | [a deposit of a build from 22a85c56 to 270cb5cb may not be restored from its file](F607-deposits-of-earlier-builds-are-not-restored.md) |
| F608 | [a target that was listed after a described decoy was left out](F608-shared-target-is-taken-for-a-decoy.md) |
| F609 | [one repeated scan number let another run's rows pass](F609-one-repeated-scan-lets-a-foreign-run-pass.md) |
| F610 | [`lab watch` leaves a library for its reference spectra, although a large live library has them too](F610-large-library-vouches-for-no-standards.md) |
| F611 | [withdrawing an old version of a library makes `lab watch` leave the later ones](F611-withdrawn-version-holds-back-later-ones.md) |
| F612 | [withdrawn spectra came back if a live library's file had them, but its deposit did not](F612-skipped-entries-pass-for-published.md) |
| F615 | [a PIN's feature `ptm` was read as a list of modifications](F615-pin-feature-is-read-as-modifications.md) |
| F616 | [a `PTM` column that added nothing to the peptide got its row refused](F616-remarks-on-modifications-are-refused.md) |
| F617 | [a merged MGF that was named after one of its runs lost the other's rows](F617-merged-file-named-after-one-run.md) |
| F618 | [one run that was written as a USI and as a path lost the rows of one form](F618-usi-and-path-are-taken-for-two-runs.md) |
| F620 | [the web page searched only the first of two concatenated mzML files](F620-page-reads-only-the-first-mzml.md) |
| F625 | [adding a researcher, or adding one to a group, makes a few answers of far gateways `partial`](F625-new-group-member-makes-answers-partial.md) |
| F626 | [a node whose disk hangs on a peer's withdrawal passes for healthy, while its lab refuses deposits](F626-hung-peer-passes-for-healthy.md) |
| F627 | [a woken gateway searched by its old groups and suspensions](F627-woken-gateway-uses-old-groups.md) |
| F628 | [the first batches after a gateway's long pause can lack far labs](F628-woken-gateway-loses-far-labs.md) |
| F635 | [`up` cannot resume a filling that an earlier release began](F635-up-cannot-resume-an-earlier-filling.md) |
| F636 | [a lab on a thin link can stay shed after its leaves pause](F636-thin-lab-stays-shed-after-its-leaves-pause.md) |
| F637 | [`up` gives up on a far lab that is still recording its deposits](F637-up-gives-up-on-a-lab-that-is-recording.md) |
| F638 | [after everything went back, a forged hint let a pin of the lost history through](F638-forged-hint-lets-an-old-pin-through.md) |
| F639 | [a lab's disks from an abandoned history displaced a record with a receipt](F639-abandoned-disks-displace-a-record.md) |
| F640 | [a chimeric spectrum's second match gets a table with probabilities refused](F640-chimeric-match-refuses-the-table.md) |
| F641 | [a run's own table with a few faulty matches can be refused as another run's](F641-own-table-is-taken-for-another-runs.md) |
| F642 | [after a decoy's description, a decoy can pass for a target, or a target be left out](F642-described-proteins-are-split-wrongly.md) |
| F643 | [three kinds of table still lose a deamidation that only their list has](F643-listed-deamidation-is-still-lost.md) |
| F644 | [a merged file can take the rows of a run that it lacks](F644-merged-file-takes-a-row-of-another-run.md) |
| F645 | [`lab watch` brought withdrawn spectra back if a live library had entries without peaks](F645-empty-entries-make-a-library-pass-for-whole.md) |
| F646 | [the web page does not notice every cut in concatenated mzML files](F646-page-takes-a-cut-mzml-among-others.md) |
| F650 | [a row that is right can be refused for a deamidation that its list seems to name](F650-true-row-is-refused-for-a-deamidation.md) |
| F651 | [a listed deamidation is still lost beside another one, or in some notations](F651-deamidation-is-lost-in-other-notations.md) |
| F652 | [a site's probability in `PTM` is read as a mass](F652-site-probability-is-read-as-a-mass.md) |
| F653 | [joined mzML files share their parameter groups, so spectra can be left out](F653-joined-mzml-inherits-parameter-groups.md) |
| F654 | [a merged file that is named after a run that it lacks takes that run's rows](F654-merged-file-named-after-a-run-that-it-lacks.md) |
| F730 | [decoys matched real relatives, so a run could lose all its identifications](F730-decoys-match-real-relatives.md) |
| F731 | [a variant passed for the peptide that a lab held](F731-variant-passes-for-the-held-peptide.md) |
| F732 | [in a run with few true matches, the user was told to go by `confident`](F732-confident-was-called-reliable.md) |
| F733 | [mzTab and the PIN misled other tools](F733-mztab-and-pin-mislead-other-tools.md) |
| F734 | [a command that no lab answered exited with 0](F734-no-lab-was-a-success.md) |
| F735 | [PRIDE Cluster's MSP was refused, or had modifications on the wrong sites](F735-pride-cluster-sites.md) |
| F740 | [a replica that starts can tell a revoked key its status](F740-starting-replica-answers-a-revoked-key.md) |
| F760 | [a revoked researcher's name passed its groups and the labs' trust to a stranger](F760-name-passes-to-a-stranger.md) |
| F761 | [`status` called all well while answers lacked labs](F761-status-gives-a-false-all-clear.md) |
| F762 | [`admin retire` and a lab's first block reported plain success across a total cut](F762-commands-hide-a-total-cut.md) |
| F770 | [the web page passed a part of a run for the whole](F770-page-passes-a-part-for-the-whole.md) |
| F780 | [`10,000` in a table was read as 10](F780-thousands-read-as-decimals.md) |
| F781 | [a forged hint let the retirement of an unpublished number cross a restore](F781-hint-lets-an-unpublished-retirement-through.md) |
| F782 | [an old page of the directory disputed a peer's newer record](F782-old-page-disputes-a-newer-record.md) |
| F783 | [two numbers that were never published can need an operator](F783-unpublished-numbers-need-an-operator.md) |
| F784 | [a large look-up with the default deadline is refused while labs are stalled](F784-large-look-up-is-refused.md) |
| F800 | [a batch of long peptides was refused when one lab was slow](F800-long-peptides-miss-the-deadline.md) |
| F801 | [joined tables of fragments were read by the first header](F801-joined-libraries-are-read-by-the-first-header.md) |
| F802 | [a fragment that a table listed twice lowered every score](F802-repeated-fragment-lowers-scores.md) |
| F803 | [an mzML that was joined to an MGF was passed over in silence](F803-mzml-after-an-mgf-is-passed-over.md) |
| F804 | [`psms.tsv` deposited matches that it says are not identified](F804-our-table-deposits-weak-matches.md) |
| F810 | [after a restore, a bare number still withdrew the wrong deposit](F810-bare-number-after-a-restore.md) |
| F811 | [after a restore, a new token took its owner out of a blocked group](F811-restore-ends-a-blocked-group.md) |
| F812 | [taking trust away needed `based_on`](F812-trust-cannot-be-taken-away.md) |
| F813 | [a first block reported success while a forgotten leaf still ruled the lab out](F813-block-misses-a-forgotten-leaf.md) |
| F820 | [`lab watch` doubled a converted copy of a run that 0.2.0 had deposited](F820-watch-doubles-a-copy-after-the-upgrade.md) |
| F821 | [An approval could bring a withdrawn run back after a second restore](F821-approval-outlasts-a-second-restore.md) |
| F822 | [`lab watch` overlooked that the lab had forgotten a deposit that was made by hand](F822-watch-overlooks-a-forgotten-deposit.md) |
| F830 | [A column of q-values with an unusual name was passed over](F830-q-values-of-another-name-are-passed-over.md) |
| F831 | [Decoys of PEAKS, and those of a column that was not read, were saved as targets](F831-decoys-of-peaks-and-of-unread-columns-are-saved.md) |
| F832 | [MaxQuant's heavy peptide was saved as the light one](F832-heavy-peptide-is-saved-as-the-light-one.md) |
| F833 | [A title with a column's name was taken for the header](F833-title-is-taken-for-the-header.md) |
| F834 | [A library's entry changed between decoy and target in silence](F834-library-entry-changes-sides-in-silence.md) |
| F835 | [An open search's deamidation passes for an isotope peak](F835-open-searchs-deamidation-passes-for-an-isotope.md) |
| F840 | [a renamed run of 0.2.0 is doubled if its first 64 entries are all left out now](F840-renamed-old-run-is-doubled.md) |
| F841 | [`withdraw` reported success while the deposit's replacement was searched](F841-withdrawal-overlooks-a-replacement.md) |
| F842 | [the lab's question offered the number of another run to replace](F842-question-offers-another-runs-number.md) |
| F860 | [One researcher's digest held up the large searches of all others](F860-digest-holds-up-large-searches.md) |
| F861 | [A genome passed for a background](F861-genome-passes-for-a-background.md) |
| F862 | [Peptides ran through a stop codon](F862-peptides-run-through-a-stop-codon.md) |
| F880 | [R's `T` under `is_decoy` counted as a target](F880-r-true-counts-as-a-target.md) |
| F881 | [FragPipe's unassigned trimethyl was saved as acetyl](F881-trimethyl-is-saved-as-acetyl.md) |
| F882 | [Three kinds of tables that 0.2.0 read were refused, or lost rows](F882-tables-of-0-2-0-are-refused.md) |
| F890 | [`as_of` with a gateway's own counts finds healthy labs `behind`](F890-as-of-with-own-counts-is-behind.md) |
| F910 | [A lab that outgrew its memory died again and again](F910-full-memory-takes-a-lab-down.md) |
| F930 | [`lab watch` doubled a renamed copy of a run that was deposited by hand](F930-watch-doubles-a-run-deposited-by-hand.md) |
| F940 | [A lost region strands its labs](F940-lost-region-strands-its-labs.md) |
| F941 | [After two replicas have moved, no answer is complete](F941-moved-replicas-make-answers-partial.md) |
| F942 | [A lab with nodes in two regions can miss a deadline when one node stops](F942-stopped-node-in-one-region-costs-a-deadline.md) |
| F950 | [whole runs shut out single spectra](F950-whole-runs-shut-out-single-spectra.md) |
| F951 | [a congested region set everybody's wait](F951-congested-region-sets-everybodys-wait.md) |
| F960 | [A run fails on a home uplink](F960-run-fails-on-a-home-uplink.md) |
| F970 | [a node waited for an unconfirmed context that a restore had lost](F970-node-waits-for-a-lost-unconfirmed-context.md) |
| F1000 | [A withdrawn deposit's context stays on a node's disk](F1000-withdrawn-context-stays-on-a-disk.md) |
| F1010 | [A leaf's region passes for the name of an allowed leaf](F1010-region-passes-for-an-allowed-leaf.md) |
| F1011 | [A moved data folder leaves its index in shared memory](F1011-moved-lab-leaves-its-index-in-memory.md) |
| F1012 | [A lab's former leaf shows its bins to a blocked researcher](F1012-former-leaf-shows-bins-after-a-block.md) |
| F1020 | [`--preset massive-kb` saved a hidden carbamyl as an acetyl](F1020-hidden-carbamyl-read-as-acetyl.md) |
| F1030 | [A heavy load that begins with a fault gets 429 for long after it](F1030-load-that-begins-with-a-fault-passes-for-a-flood.md) |
| F1031 | [A lone program with many batches in flight and a long deadline wastes half of the mesh](F1031-lone-eager-run-wastes-the-mesh.md) |
| F1033 | [Many runs that begin together shut people out for the first seconds](F1033-runs-that-begin-together-shut-people-out.md) |
| F1120 | [a lab that misses its repair takes other labs out of the answer](F1120-lab-that-misses-its-repair-takes-others.md) |
| F1121 | [batches wait for a second verdict on a stalled lab](F1121-stalled-lab-needs-two-verdicts.md) |
| F1122 | [a guessed batch that concerns few labs is searched twice](F1122-small-batch-is-searched-twice.md) |
| F1150 | [A gateway that had just started refused its first batches](F1150-starting-gateway-refuses.md) |
| F1160 | [Nodes and `join` ignored the proxy](F1160-hospital-cannot-join.md) |
| F1161 | [A lab behind a dead tunnel called itself well](F1161-lab-behind-a-dead-tunnel.md) |
| F1162 | [`--ca` replaced the system's authorities](F1162-ca-replaces-the-systems-roots.md) |
| F1170 | [A stopped, frozen, misconfigured and outdated lab all read alike](F1170-missing-labs-read-alike.md) |
| F1171 | [Prometheus could not say which lab was missing, or how long researchers waited](F1171-prometheus-sees-no-lab.md) |
| F1172 | [A node never refilled over a thin link, and blamed a peer that was up](F1172-no-refill-over-a-thin-link.md) |
| F1200 | [A machine whose name was corrected got no key](F1200-corrected-host-has-no-key.md) |
| F1201 | [One date of 9999-12-31 broke the list of researchers](F1201-last-day-breaks-the-list.md) |
| F1202 | [A sheet with other capitals let a revoked researcher back in](F1202-other-capitals-revive-a-researcher.md) |
| F1203 | [A lab that came and went fired no alert](F1203-flapping-lab-fires-no-alert.md) |
| F1204 | [A gateway did not count the bundles that it refused](F1204-refused-bundle-is-not-counted.md) |
| F1205 | [A founding that was cut short could not be repeated](F1205-killed-founding-cannot-be-repeated.md) |
| F1220 | [An old aggregator passed a search on without its new option](F1220-old-aggregator-drops-an-option.md) |
| F1221 | [Just after the directory restarted, a repair lost healthy labs](F1221-repair-after-a-restart-loses-labs.md) |
| F1240 | [A load that needs much of the mesh still gets 429 for long after a fault](F1240-busy-labs-get-no-surge.md) |
| F1330 | [a lab that was searching again at the cut-off was called `unproven`](F1330-lab-that-searches-again-is-unproven.md) |
| F1331 | [searches waited for a peer's disk, so a healthy lab of three was `unproven`](F1331-searches-wait-for-a-peers-disk.md) |
| F1332 | [a slow lab was `stalled` for 25 ms when its other leaf took over](F1332-slow-lab-is-stalled-at-the-handover.md) |
| F1333 | [a lab of three whose peers got no CPU was `unproven`](F1333-starved-peers-leave-a-lab-unproven.md) |
| F1340 | [a lab with full shared memory keeps a withdrawn deposit there](F1340-full-shared-memory-keeps-a-withdrawn-deposit.md) |
| F1341 | [a watched copy is saved beside a deposit by hand that is under way](F1341-watched-copy-races-a-deposit-by-hand.md) |
| F1342 | [a budget that ends among the variants costs the first search again](F1342-budget-among-variants-costs-the-first-search.md) |
| F1343 | [a held file names only the first deposit that it may repeat](F1343-held-copy-names-one-deposit.md) |
| F1370 | [A look-up with `after` called a lab late that had nothing new](F1370-look-up-after-calls-a-lab-late.md) |
| F1372 | [Just after a leaf restarted, a half-upgraded lab was called outdated](F1372-mixed-lab-is-called-outdated.md) |
| F1373 | [A lab of several nodes went on refusing deposits after it had been given memory](F1373-more-memory-is-noticed-late.md) |
| F1400 | [CI started the upgrade checks from a folder that was gone](F1400-ci-names-a-folder-that-is-gone.md) |
| F1430 | [the simulated operator counted a receipt for a side that had forgotten it](F1430-simulated-operator-counts-a-forgotten-receipt.md) |
| FE2 | [A replica of a new mesh exits, and says that the level is dropped](FE2-new-replica-takes-the-level-for-dropped.md) |
| FI6 | [Queries from a DIA run get no warning if the file has no widths of windows](FI6-dia-queries-get-no-warning.md) |
| FI8 | [A dot in a FASTA file is dropped, though it is a stop codon](FI8-fasta-dot-is-no-stop.md) |
| FI9 | [`identify --fasta` takes DNA for proteins](FI9-identify-takes-dna-for-proteins.md) |
| G2 | [A replica that was out of date answered check-ins, so a revoked gateway kept getting hits](G2-stale-replica-answers-check-ins.md) |
| G3 | [The first name after a seal wiped a confirmed context](G3-first-name-after-a-seal-wins.md) |
| G4, O13, H3 | [A long reply of the directory was given up for ever](G4-long-reply-of-the-directory-never-arrives.md) |
| G5 | [A replica whose disk hung passed for well](G5-hung-replica-passes-for-well.md) |
| G6 | [`lab settle` wiped the names of a whole volume](G6-reopened-volume-loses-its-names.md) |
| G7 | [`admin retire` exits with 0 although a restore has undone it](G7-retire-succeeds-across-a-restore.md) |
| G8 | [A `damaged` lab that has refused a file, and is restarted, no longer takes its lost one](G8-refused-file-blocks-the-lost-one.md) |
| G9 | [A run that is withdrawn at a `damaged` lab comes back as its replacement, once a later disk mends the lab](G9-later-disk-revives-a-withdrawn-run.md) |
| G10 | [An unfinished `--replace` brings a retired run back](G10-unfinished-replacement-revives-a-retired-run.md) |
| G11 | [`identify -o FOLDER` overwrites other tools' files](G11-identify-deletes-other-tools-files.md) |
| G12 | [An SDRF that pandas has saved loses its second organism](G12-sdrf-loses-a-renamed-column.md) |
| G13 | [With `--whole-sdrf`, one synthetic run makes the whole library `synthetic`](G13-one-synthetic-row-makes-a-library-synthetic.md) |
| G14 | [`lab watch` reads an SDRF that is still being written](G14-watch-reads-an-unfinished-sdrf.md) |
| G15 | [A node that was taken out of `peers` gives `complete` answers with a removed disease](G15-unlisted-node-vouches-for-an-old-context.md) |
| G16 | [`lab watch` publishes a file that was deleted while the lab was down](G16-watch-sends-a-deleted-file.md) |
| G17 | [A `--replace` that a proxy delivers late withdraws a later reading that has a receipt](G17-late-replace-withdraws-a-later-reading.md) |
| G18 | [An index that outlasts a restore gives another reading's peptides](G18-index-of-another-reading-outlasts-a-restore.md) |
| G20 | [The loser of two racing `--replace` commands can never deposit its files](G20-outrun-replacement-is-barred.md) |
| G21 | [A late `--replace` erased the deposit that its curator had since confirmed](G21-late-replace-erases-a-kept-deposit.md) |
| G22 | [A `--replace=N` that is still retrying brings a retired run back](G22-retried-replacement-revives-a-retired-run.md) |
| G23 | [`--replace=N` just after a retirement is sometimes refused, with a false reason](G23-replace-after-a-retirement-is-refused.md) |
| G24 | [A node that was taken out of `peers`, and reaches no directory, answers with an old context](G24-cut-off-node-vouches-for-an-old-context.md) |
| G30 | [A refused replacement gives its context to the one that won](G30-refused-replacement-gives-its-context-away.md) |
| G31 | [Every replacement is searched beside its old reading for a moment, and for seconds if a fault meets it](G31-replacement-is-searched-beside-its-old-reading.md) |
| G32 | [An answer covers a lab, and has neither reading of a run that is being replaced](G32-answer-has-neither-reading.md) |
| G33 | [A `--replace` that waits for a node on an empty disk is refused](G33-replace-at-a-starting-node-is-refused.md) |
| G34 | [A deposit whose withdrawal is lost everywhere is counted, but not searched](G34-lost-withdrawal-leaves-a-deposit-without-bins.md) |
| G35 | [A late write puts the directory's copy of a context back under a lost key](G35-late-write-brings-an-old-key-back.md) |
| G36 | [The revival of a reading that never took over doubles its run](G36-revival-leaves-an-earlier-reading.md) |
| G37 | [A replacement at a node of 0.3.0 can get the old context in place of its own](G37-replacement-by-0-3-0-loses-its-given-context.md) |
| G38 | [A damaged ledger and a restored directory can erase a replacement that has a receipt](G38-damaged-ledger-and-restore-erase-a-replacement.md) |
| G39 | [A few schedules of the simulation lose a reading or give an inexact answer](G39-rare-schedules-lose-a-reading.md) |
| G40 | [A correction that is refused with 409 still takes effect](G40-refused-correction-is-inherited.md) |
| G41 | [Two replacements of one deposit both get receipts](G41-two-replacements-get-receipts.md) |
| G50 | [An upload that is refused gives its context to another reading of the same files (G30's sibling, not cured by 3a1b8faf)](G50-refused-upload-gives-its-context-away.md) |
| G51 | [A gateway of 0.3.0 has G32, and nothing says so](G51-old-gateway-answers-with-neither-reading.md) |
| H4 | [Labs whose nodes bore one name shared one limit at a leaf](H4-labs-with-one-node-name-share-a-limit.md) |
| H5 | [`remove-from-group` said "Removed" for a group that did not exist](H5-misspelt-group-is-called-removed.md) |
| H6 | [`deposit --replace --disease ""` published the disease again](H6-replacement-inherits-an-emptied-field.md) |
| H7 | [with `log/` on a disk of its own, a lab took no deposit](H7-log-on-its-own-disk.md) |
| H8 | [A node that had not caught up answered `/v1/peaks` with 404](H8-node-that-is-behind-denies-peaks.md) |
| H9 | [A retired deposit is searched again after a restore](H9-retired-deposit-returns-after-a-restore.md) |
| H10 | [A look-up with contexts covered a lab without a deposit that had a receipt](H10-look-up-lacks-a-saved-deposit.md) |
| H11 | [After a replacement's receipt, a peer went on vouching for the replaced deposit](H11-peer-vouches-for-a-replaced-deposit.md) |
| H12 | [Another reading of a run passes for the lost deposit](H12-other-reading-mends-a-loss.md) |
| H13 | [After a restore, `/v1/peaks` gave another file's peaks](H13-peaks-of-an-abandoned-number.md) |
| H14 | [Mending a lab by a later copy of its disk undid a correction](H14-later-disk-undoes-a-correction.md) |
| HI2 | [A replaced deposit's withdrawal outlasted its replacement, and nobody was told](HI2-withdrawal-outlasts-a-doubted-replacement.md) |
| HI3 | [Records went back to a confirmed directory by a second way](HI3-records-go-back-by-a-second-way.md) |
| I1, I2, K17 | [A blank was identified beside a rich run, and a swab's confident matches were wrong](I1-blank-is-identified-beside-a-rich-run.md) |
| I3, I5, I6, K31 | [Wild types and known peptides were confident variants](I3-known-peptides-are-confident-variants.md) |
| I4, I7, I8, I10, K27 | [Proteins were claimed without evidence of their own](I4-proteins-are-claimed-without-evidence.md) |
| I9 | [A run that was given twice passed the 1%](I9-run-given-twice-is-identified.md) |
| I12, R23 | [Two messages blame the wrong thing](I12-messages-blame-the-wrong-thing.md) |
| I13 | [A run that one file had twice passed the 1%](I13-copy-within-a-file-is-identified.md) |
| I20, I21, I22, I23 | [An empty background, a pipe, repeated titles and a charge of 2.5 were mishandled](I20-odd-inputs-of-an-identification.md) |
| J1, J2, J12 | [Decoys and targets were confused](J1-decoys-and-targets-are-confused.md) |
| J3, J7, J11, J14, R25 | [An SDRF gave a wrong context](J3-sdrf-gives-a-wrong-context.md) |
| J4, J16 | [The readers of two releases disagree under one revision](J4-readers-of-two-releases-disagree.md) |
| J5, J6 | [A lost deposit of 0.3.0 was not restored from its file](J5-deposit-of-030-is-not-restored.md) |
| J8, J9, J10 | [New checks refused sound files](J8-sound-files-are-refused.md) |
| J13, J15 | [A curator's token, and XML without a line break, still passed](J13-token-and-joined-xml-still-pass.md) |
| J17 | [An mzSpecLib's targets were dropped for their protein name](J17-mzspeclib-protein-name-drops-targets.md) |
| J18 | [A rev gene of GenBank is taken for a decoy](J18-genbank-rev-gene-is-taken-for-a-decoy.md) |
| J19 | [The receipt of a resent library of 0.3.0 invented decoys](J19-receipt-of-030-library-invents-decoys.md) |
| J20 | [An SDRF lost a country before its own region](J20-sdrf-loses-a-country-before-its-own-region.md) |
| J30 | [Decoys whose mark stood before a protein's name were published](J30-decoys-marked-before-a-name-are-saved.md) |
| J31 | [A filter for `malaria` missed `malaria (ICD10CM:B54)`](J31-unlisted-term-hides-its-name.md) |
| J32 | [One q-value of 512 or Inf refused a sound table](J32-one-placeholder-q-value-refuses-a-table.md) |
| J33 | [A run gets its namesake's context although the folders contradict it](J33-sdrf-takes-a-namesake-by-its-last-folder.md) |
| J34 | [One match of `Decoy_receptor_3` passes a search without decoys](J34-decoy-receptor-passes-a-search-without-decoys.md) |
| JN3, CO12 | [A late `replace=known` erases a later reading](JN3-late-plain-replace-erases-a-later-reading.md) |
| JN4 | [A late correction brings a removed disease back](JN4-late-plain-correction-undoes-a-later-one.md) |
| JN5 | [A receipt without a tip is lost in silence](JN5-receipt-without-a-tip-is-lost-in-silence.md) |
| JN7 | [An adoption withdraws and erases a deposit unasked](JN7-adoption-takes-a-replacement-that-it-never-asked-about.md) |
| JN10 | [After a restore of whole machines, an early upload gets the number of another receipt](JN10-early-upload-takes-a-receipts-number.md) |
| JN11 | [A late replacement revives a withdrawn run](JN11-late-plain-replace-revives-a-withdrawn-run.md) |
| JN12 | [A plain upload revives a retired deposit](JN12-plain-upload-revives-a-retired-run.md) |
| JN13 | [A plain upload doubles live scans with no word](JN13-plain-upload-doubles-scans-in-silence.md) |
| JN14 | [`lab watch` revives a withdrawn run whose peaks were picked anew](JN14-watch-revives-a-run-whose-peaks-were-picked-anew.md) |
| JN20 | [A filtered run hides a correction in its middle, and `follow` prints a match that a rival rules out](JN20-filtered-search-hides-a-correction.md) |
| JN24 | [A USI whose data set is not yet public leaves the lab with its run's name](JN24-private-accession-leaves-in-a-usi.md) |
| JN25 | [A revoked researcher logs in again by a claim](JN25-revoked-researcher-logs-in-by-a-claim.md) |
| JN26 | [A revocation exits with 0 although a gateway goes on serving that token](JN26-removal-overlooks-a-gateway-without-a-seat.md) |
| JN28 | [Beside nodes of 0.4.0, a withdrawn context stays on a disk, and a cut-off gateway misses revocations](JN28-faults-of-the-last-release-remain.md) |
| JN30 | [A killed `invite-labs` leaves hidden drafts of invitations, and `psms.pin` can have a formula](JN30-killed-invitations-leave-hidden-drafts.md) |
| JN36 | [A node that has just restarted may erase a file whose record is on its way, and be `damaged`](JN36-restarted-node-forgets-a-record.md) |
| JN38 | [At the limit of load, about one answer in a hundred comes after its deadline](JN38-answers-are-late-at-full-size.md) |
| JN39 | [At the limit of load, refusals come after their deadline](JN39-refusals-are-late-at-full-size.md) |
| JN40 | [A busy gateway can refuse a request only after its deadline](JN40-body-waits-twice.md) |
| JN41 | [Over TLS, a gateway that is short of CPU replies seconds late](JN41-handshakes-do-not-give-way.md) |
| JN47 | [The first `deposit` at a very large lab can give up while the lab builds its hashes](JN47-first-deposit-builds-its-hashes.md) |
| JN48 | [`lab watch --convert` can skip a vendor's file in silence](JN48-convert-skips-a-vendors-file.md) |
| JN52 | [A late answer fails neither the short promise check nor any upgrade's](JN52-late-answers-fail-no-check.md) |
| JN63 | [Labs of four or more nodes are allowed, and are in no simulated schedule](JN63-labs-of-four-are-not-simulated.md) |
| K1 | [After a restore, a bare number withdrew another deposit for good](K1-bare-number-removes-another-deposit.md) |
| K2, F1430 | [`lab settle` dropped a deposit that had a receipt, and nothing named it](K2-settling-drops-a-receipt.md) |
| K3 | [a lab was covered without a deposit that had a receipt, or with a withdrawn one](K3-forgetful-lab-is-covered.md) |
| K4, K6 | [`lab watch` saved a copy of a run as a second deposit](K4-copy-of-a-run-is-a-second-deposit.md) |
| K5, K10 | [`deposit` saves a copy of a run as a second deposit](K5-copy-by-hand-is-a-second-deposit.md) |
| K9, S6, N4 | [An interrupted `--replace` left two readings searched](K9-interrupted-replacement-stays-double.md) |
| K11 | [A run of 0.2.0 no longer restored its number from its files](K11-old-run-is-not-restored-from-its-files.md) |
| K12 | [A withdrawal got 200 while its replacement was searched](K12-withdrawal-leaves-the-replacement.md) |
| K13 | [`--replace=N` withdraws another run for good](K13-replace-withdraws-another-run.md) |
| K14, K15 | [After a restore, a receipt is given for a deposit that is then removed](K14-receipt-before-a-removal-returns.md) |
| K16 | [a confirmed context went back](K16-context-goes-back.md) |
| K17, K18 | [Isomers that their own ions tell apart were confident](K17-isomers-that-ions-tell-apart-are-confident.md) |
| K18, K19 | [Isomers that few ions tell apart are identified, and the q-value alone is too low](K18-near-isomers-are-identified.md) |
| K23 | [A time of day passed for a scan](K23-time-of-day-passes-for-a-scan.md) |
| K24 | [An XML file on one line that was joined to an MGF was passed over](K24-xml-on-one-line-is-passed-over.md) |
| K28 | [Deposits that an earlier release misread stay wrong, and their lab is called well](K28-misread-deposits-pass-for-sound.md) |
| K31 | [Confident variants had a wrong site or shift](K31-confident-variants-have-no-error-rate.md) |
| K32 | [A gateway that is cut off from the replicas obeys revoked tokens without end](K32-cut-off-gateway-obeys-old-rights.md) |
| K33, O12 | [After a restore, a revoked key or token works](K33-restored-directory-obeys-a-revoked-key.md) |
| K34 | [A revoked replica still knows the key that seals revocations](K34-revoked-replica-knows-the-seal-key.md) |
| K35 | [A revoked person came back, under other capitals or with a backup](K35-revoked-person-comes-back.md) |
| K36 | [A node forgot a confirmed block, and gave hits](K36-node-forgets-a-block.md) |
| K38 | [Guessed thresholds gave away sums of another researcher's scores](K38-guesses-give-away-sums-of-scores.md) |
| K42, X10 | [Searches took a lab or a gateway past its memory](K42-searches-exhaust-memory.md) |
| K43, K47 | [Batches were late on busy machines](K43-late-batches.md) |
| K44 | [One clean restart stopped a directory that had a replica down](K44-one-restart-stops-the-directory.md) |
| K46 | [After any withdrawal, `lab watch` holds nearly every file](K46-one-withdrawal-holds-every-file.md) |
| K55 | [`--replace=N` withdraws a lost run of 0.2.0 that has only the same name](K55-replace-takes-a-lost-namesake.md) |
| K57 | [An accepted loss came back after a restart of the directory](K57-accepted-loss-comes-back.md) |
| K58 | [A new lab of three does nothing until its third node has run](K58-new-lab-waits-for-its-third-node.md) |
| K59 | [Nothing ended a loss once the replicas had gone back to 0.3.0](K59-old-replica-keeps-a-lab-damaged.md) |
| K60 | [`lab settle` undid a confirmed correction of a context](K60-settling-undoes-a-correction.md) |
| K61 | [A power cut gives a lost number to a file that was refused](K61-power-cut-gives-a-lost-number-away.md) |
| K62 | [`lab settle` at a lab of 0.3.0 still drops a receipt in silence](K62-old-lab-settles-a-receipt-away.md) |
| K80 | [Revoked keepers opened a restored directory, and confirmed removals were undone](K80-revoked-keepers-open-a-restored-directory.md) |
| K81 | [After a power cut, the directory waited for gateways that had been stopped on purpose](K81-power-cut-waits-for-stopped-gateways.md) |
| K82 | [Two keepers of one name shared a seat, and the panel changed for ever](K82-namesakes-share-a-seat.md) |
| K83 | [At level 16, the command of 0.3.0 confirmed a removal that no keeper had saved](K83-old-command-confirms-an-unsaved-removal.md) |
| K85 | [Most tokens that a large sheet replaces go on working at a cut-off gateway](K85-large-sheet-misses-a-cut-off-gateway.md) |
| K86 | [Notices told labs the names of researchers](K86-notices-tell-labs-researchers-names.md) |
| K90 | [A keeper with a new key could get no seat](K90-new-key-of-a-namesake-gets-no-seat.md) |
| K93 | [A thin line beside a stopped replica kept a revoked token working](K93-thin-line-beside-a-stopped-replica-keeps-a-token.md) |
| K94 | [`admin invite` overwrote an invitation that a restored folder had forgotten](K94-invite-overwrites-a-forgotten-invitation.md) |
| K95 | [A new mesh could rest on one keeper](K95-revocation-fails-in-a-new-mesh.md) |
| K96 | [An upgrade from 0.3.0 under load misses its floor of good batches](K96-upgrade-from-0-3-0-misses-its-floor.md) |
| K100 | [A gateway that had lost its seat was overlooked by a removal](K100-unseated-gateway-is-overlooked.md) |
| K101 | [A gateway's new key took the seat of an aggregator of its name](K101-dead-key-keeps-a-gateways-seat.md) |
| K102 | [On a gateway's own thin line, a revocation waits behind a large sheet](K102-own-thin-line-carries-every-replicas-copy.md) |
| K103 | [A lagging disk won a recovery over two logs that were known to have had more](K103-lagging-disk-wins-over-damaged-logs.md) |
| L1 | [`deposit` and `lab watch` break off their own upload on a slow line](L1-deposit-gives-up-on-a-slow-line.md) |
| L2 | [`identify`, repeated as it advised, lost the matches that it had found](L2-repeated-identify-loses-its-matches.md) |
| L3 | [A resumed run with a filter ignores a corrected context](L3-resumed-run-ignores-a-correction.md) |
| L4, U5, U17 | [`--after` skipped deposits that were never searched, and `--as-of` overlooked another filter](L4-after-skips-deposits.md) |
| L5 | [Decoys of a blib and of an mzSpecLib were saved as targets](L5-decoys-of-mzspeclib-are-saved.md) |
| L6 | [`deposit` of a library ignored `--max-q` and `--column`](L6-library-ignores-flags.md) |
| L8 | [Two `follow` commands that overlapped both printed a match](L8-overlapping-follows-print-a-match-twice.md) |
| L10 | [Crux's second ranks were deposited](L10-second-ranks-are-deposited.md) |
| L12 | [`--after` a gateway's own filtered answer skipped deposits](L12-after-a-gateways-filtered-answer-skips.md) |
| L13 | [A file that was uploaded as a form was saved anew at every repeat](L13-form-upload-doubles-a-file.md) |
| L14 | [One protein's name made a search without decoys pass whole](L14-one-name-passes-a-search-without-decoys.md) |
| L15 | [Comet's fixed and variable masses at one site were saved as two modifications](L15-comets-masses-are-not-added.md) |
| L16 | [A library's decoy was published if its mark was `1.0` or `T`](L16-unusual-decoy-marks-pass.md) |
| L17 | [An SDRF's odd accession hid its name from every filter](L17-accession-hides-its-name.md) |
| L18 | [An SDRF gave a run the disease of its namesake in another folder](L18-sdrf-merges-runs-of-two-folders.md) |
| L19 | [Matches with a blank run were dropped in silence](L19-rows-without-a-run-are-dropped.md) |
| L20 | [A look-up refused a filter whose value has a semicolon](L20-lookup-refuses-a-semicolon.md) |
| L21 | [`lab context --sdrf` relabelled another study's run of the same name](L21-sdrf-relabels-another-studys-run.md) |
| L22 | [`--after` a printed summary skipped what its filter had left out](L22-after-a-printed-summary-skips.md) |
| L23 | [A column `-log10(q-value)` was taken for q-values](L23-logarithm-is-taken-for-q-values.md) |
| L24 | [The page took two conditions for one value, and found nothing](L24-page-takes-two-conditions-for-one.md) |
| L25 | [From an open search's pepXML, a shifted peptide was saved as the plain one](L25-pepxml-loses-an-open-searchs-shift.md) |
| L26 | [Joined mzIdentML files lost targets, and joined blibs their second part](L26-joined-files-lose-their-second-part.md) |
| L30 | [`lab watch` did not say that a deleted file might be saved](L30-watch-denies-a-file-that-is-published.md) |
| L31 | [A hung disk beside the policy stopped the saving of budgets](L31-hung-policy-disk-gives-the-budget-back.md) |
| L32 | [A copy of an unconfirmed upload is saved unasked](L32-copy-of-an-unconfirmed-upload-doubles.md) |
| LG1 | [A new token by hand lets a revoked account log in again, with no date and no groups](LG1-token-by-hand-lets-a-revoked-account-log-in.md) |
| LI1, CO15 | [The scans of a large withdrawn deposit come back](LI1-large-withdrawn-deposit-comes-back.md) |
| LI2 | [Withdrawing a large deposit kills a node with little memory, and again at every start](LI2-withdrawal-kills-a-small-node-for-good.md) |
| LI3 | [Over TLS, a request's deadline begins only when its first 16 KB have come](LI3-first-tls-record-delays-the-deadline.md) |
| LI4 | [A gateway that is starved in pauses of under 100 ms answers late](LI4-starved-gateway-misdates-requests.md) |
| LI5 | [Look-ups over a wide mesh take a gateway's memory without bound](LI5-wide-lookups-swell-a-gateway.md) |
| LI6 | [A full port resets connections in the middle of a search, while thousands are idle](LI6-full-port-drops-running-searches.md) |
| LI7 | [A lab of under a million spectra on a thin line is missing for 8 to 10 s after any restart, even the directory's](LI7-outline-keeps-a-thin-lab-out.md) |
| LI8 | [The sightings of one common spectrum kill a lab](LI8-sightings-pass-a-labs-memory.md) |
| LI9 | [Spectra at the limit of peaks take a small node far beyond its memory, and it then refuses every deposit](LI9-long-spectra-pass-a-labs-memory.md) |
| LI10 | [One curator's large files hold up every other curator](LI10-large-uploads-hold-up-other-curators.md) |
| LI11 | [A node that restarts after a large withdrawal answers nobody until it has hashed the whole deposit](LI11-restart-after-a-large-withdrawal-is-slow.md) |
| M1, R6 | [`results.ssl` named the wrong spectrum, or none](M1-ssl-names-the-wrong-spectrum.md) |
| M2 | [Gzip with empty blocks stopped a gateway for others](M2-empty-gzip-blocks-stop-a-gateway.md) |
| M3 | [A sound blib was refused](M3-sound-blib-is-refused.md) |
| M4 | [The job `release` failed for every tag](M4-release-job-stops-at-unzip.md) |
| M5 | [A lab followed a stranger's link in shared memory, and overwrote a file](M5-index-goes-into-a-strangers-folder.md) |
| M6 | [An unfinished database is saved short by HTTP](M6-unfinished-database-passes-by-http.md) |
| M7, M9, R18, I11 | [`results.mzid` has wrong modifications, formats and proteins](M7-mzid-is-wrong.md) |
| M10 | [The guide's `/mnt/index` was read-only under our unit](M10-index-mount-is-read-only-under-the-unit.md) |
| N5 | [after a restore, two readings of a run share a number](N5-two-readings-share-a-number.md) |
| N6, F656 | [A node on a thin link costs its lab's coverage](N6-node-on-a-thin-link-costs-its-lab.md) |
| N7 | [A gateway counts a late refusal as an answer](N7-late-refusal-is-counted-as-an-answer.md) |
| N9 | [A light crowd on thin links got partial answers in place of refusals](N9-light-crowd-gets-partial-answers.md) |
| N10 | [One large batch shut a researcher out while a crowd lasted](N10-large-batch-shuts-a-researcher-out.md) |
| N11 | [A gateway that refused every search for want of a timer passed for well](N11-gateway-without-a-timer-passes-for-well.md) |
| N12 | [In a light crowd, slightly larger batches starved](N12-larger-light-batches-starve.md) |
| N13 | [A full mesh never refused a crowd of small batches](N13-crowd-of-small-batches-is-never-refused.md) |
| O1 | [A revoked replica or leaf that still listened kept its heir out](O1-revoked-node-keeps-its-heir-out.md) |
| O4 | [0.2.0 ran on an upgraded lab's folder, and stripped its ledger](O4-old-binary-strips-a-ledger.md) |
| O8 | [`lab doctor` is blind once the replicas have moved](O8-doctor-loses-the-moved-replicas.md) |
| O9 | [`admin found` keeps a wrong certificate, and advises revoking the only key](O9-found-keeps-an-overwritten-key.md) |
| O10 | [`admin log` kept a working token](O10-admin-log-keeps-a-token.md) |
| O11, K29 | [After a restore, a `complete` answer has a member lab in neither list](O11-complete-answer-omits-a-lab.md) |
| O20 | [A node that was paused while all replicas moved does not find them](O20-paused-node-loses-the-moved-replicas.md) |
| O21 | [`status` exits with 0 while a node in a lab's `peers` is down](O21-status-passes-a-lab-whose-peer-is-down.md) |
| O22 | [A lab whose `log/` alone takes no writes is called well](O22-trial-write-misses-the-disk-of-the-log.md) |
| O23 | [`admin found` keeps a key that 0.3.0 wrote over](O23-found-keeps-a-key-that-0-3-0-overwrote.md) |
| O24 | [`join` refuses the same peers in another order](O24-join-refuses-the-same-peers-in-another-order.md) |
| O25 | [A restored registrar tells restored replicas their old addresses](O25-restored-registrar-tells-old-addresses.md) |
| O30 | [A damaged `level` is never mended now, so 0.3.0 opens a lab's folder of level 16](O30-damaged-note-lets-an-old-release-in.md) |
| O31 | [A registrar that was paused while all replicas moved never finds them, and so neither do the nodes that ask it](O31-paused-registrar-loses-the-moved-replicas.md) |
| O32 | [After a restore of the administrator's folder, `admin found` keeps a key for another host](O32-restored-found-keeps-a-key-for-another-host.md) |
| O33 | [A replica that moves to an address which another has left leaves one replica stuck](O33-replica-at-a-reused-address-is-stuck.md) |
| OP3 | [After a restore, a researcher whom a claim admitted escapes the group that a lab blocks](OP3-restore-frees-a-claims-researcher-from-a-blocked-group.md) |
| OP4 | [A researcher who is listed again is not put into the row's groups, and nothing says so](OP4-relisted-researcher-lacks-the-rows-groups-in-silence.md) |
| OP5 | [The documented step after a restore of the administrator's folder does not mend the list of logins](OP5-repeated-sheet-does-not-mend-a-restored-login-list.md) |
| OP6 | [During a handover, `admin retire` exits with 0 and says that the hits have stopped, while the old machine gives them](OP6-retire-overlooks-the-replaced-machine.md) |
| OP7 | [A change of the policy exits with 0 while a revoked peer, for which the node refuses deposits, follows the old one](OP7-policy-overlooks-a-revoked-peer.md) |
| OP8 | [After the directory and the administrator's folder are restored together, no flag lets a sheet be repeated](OP8-sheet-fails-after-both-restores.md) |
| OP10 | [A guest who is later listed keeps a second name, so the row's groups, date and revocation miss them](OP10-listed-guest-keeps-a-second-name.md) |
| OP11 | [A cut-off gateway gets the notice of a revoked researcher, and does not obey it](OP11-cut-off-gateway-ignores-a-dismissal.md) |
| OP12 | [Once a listed person's address changes, their row's date no longer counts](OP12-row-with-a-new-address-loses-its-date.md) |
| OP13 | [A directory that begins again at level 16 never gets the deposits' dates back](OP13-emptied-directory-never-gets-the-dates-back.md) |
| OP14 | [Repeating the log after a restore revokes those whom a later sheet has listed](OP14-repeated-sync-revokes-later-newcomers.md) |
| P1 | [a replaced machine that woke up spoke for its lab](P1-replaced-machine-speaks-for-its-lab.md) |
| P2 | [a newcomer that was invited under a member's name became that member](P2-newcomer-becomes-a-member.md) |
| P3 | [a node published another lab's log as its own deposits](P3-lab-publishes-another-labs-log.md) |
| P4, P10 | [A restore by the guide gets stuck](P4-restore-by-the-guide-gets-stuck.md) |
| P5 | [A ledger that gave way forgot a retirement, and the file was searched under a new number](P5-retired-file-gets-a-new-number.md) |
| P6, O3 | [After a restore, the commands took forgotten researchers for revoked](P6-repeated-commands-lose-a-group.md) |
| P7 | [Draining a regional exits with 0, and takes every lab from a gateway](P7-drain-cuts-a-gateway-off.md) |
| P8 | [a new key left a `node.toml` with which the node could not start](P8-new-key-leaves-a-file-that-cannot-start.md) |
| P9 | [cancelling one lab's invitation revoked another lab's node](P9-cancelled-invitation-revokes-another-lab.md) |
| P11 | [a new key renamed a node](P11-new-key-renames-a-node.md) |
| P13 | [Another lab's `log/` from 0.3.0 is published as the lab's own](P13-unmarked-log-is-published.md) |
| P14 | [A node's earlier key can stay live](P14-earlier-key-of-a-node-stays-live.md) |
| P15, P18, P21, P24 | [invitations that were written early joined the wrong lab, or none](P15-early-invitations-join-the-wrong-lab.md) |
| P16, P17, P19, P20, P22, P23 | [an invitation revoked the wrong key, or none, or was refused](P16-invitation-revokes-a-node-that-nobody-named.md) |
| P25 | [a stranger marked an old log, and its owner could not start](P25-stranger-marks-an-old-log.md) |
| P26 | [a node that does not list its lab's other nodes confirms a block alone](P26-first-node-does-not-know-the-second.md) |
| P27 | [a replacement that was invited early joins as a second lone node](P27-replacement-joins-as-a-second-lone-node.md) |
| P28 | [`--replace` with the new machine's name adds a node](P28-replace-with-a-wrong-name-adds-a-node.md) |
| P29 | [`--add-node` with a mistyped lab founds a new lab](P29-add-node-founds-a-lab.md) |
| P31 | [Repeating a `join` that had failed overwrote another node's live key](P31-repeated-join-overwrites-a-live-key.md) |
| P32 | [`admin log` hid the digest of `admin retire`](P32-admin-log-hides-a-digest.md) |
| P33 | [A lab waits for a revoked node after a power cut, and `status` says to wait](P33-advice-for-a-dead-node-costs-the-lab.md) |
| P34 | [A lab whose disk refuses every write passes for well](P34-status-calls-a-lab-with-a-dead-disk-well.md) |
| P35, P36, P40 | [A sheet undid a revocation, or did not know a revoked name](P35-sheet-lets-a-revoked-researcher-back.md) |
| P37 | [On an old folder, `join` ignores its flags](P37-join-ignores-its-flags-on-an-old-folder.md) |
| P38 | [`admin invite` overwrote another lab's invitation](P38-invite-overwrites-another-labs-invitation.md) |
| P39 | [Repeating `admin accept-loss` accepts a new loss unasked](P39-repeated-accept-loss-revives-a-withdrawal.md) |
| P41 | [After a change of host, `admin found` does not say to revoke the old key](P41-found-is-silent-about-a-replaced-replica.md) |
| P42 | [`lab doctor` calls an unreadable file lost](P42-unreadable-backup-is-called-lost.md) |
| P50 | [A lab that moved to a new machine lost every context](P50-new-machine-loses-every-context.md) |
| P51 | [A lab forgot that it lacked contexts](P51-lab-forgets-that-it-lacks-contexts.md) |
| P52 | [A damaged backup was restored as if it were sound](P52-damaged-backup-is-restored-in-silence.md) |
| P53 | [A restore lost the contact of every lab that had joined since the backup](P53-restore-loses-a-running-labs-contact.md) |
| P54 | [`lab doctor` says "stopped on purpose" of a node that fails at every start](P54-doctor-misses-why-a-node-cannot-start.md) |
| P55 | [Repeating a revocation, as its warning advised, revoked the new key](P55-repeating-to-check-revokes-the-new-key.md) |
| P56 | [A removal exited with 0 although a gateway had not confirmed it](P56-removal-overlooks-a-silent-gateway.md) |
| P57 | [A replaced machine confirms a policy that is never in force](P57-replaced-machine-confirms-a-policy.md) |
| P58 | [A restored `log/` gives its files other deposits' numbers](P58-restored-log-takes-lost-numbers.md) |
| P60 | [The backup that the upgrade's last step asks for knows no keepers, if it is made at once](P60-backup-right-after-raise-level-knows-no-keepers.md) |
| P61 | [Repeating `admin log` after a restore, as the guide says, undoes confirmed removals in silence](P61-repeated-grant-lifts-a-later-removal.md) |
| P70 | [A lab that moved during a cut is still covered through its old machine](P70-replaced-machine-is-covered-across-a-cut.md) |
| P71 | [`join` wrote over a restored key if the folder had no `node.toml`](P71-join-overwrites-a-restored-key.md) |
| P72 | [On a new machine, `lab deposits` could not name the lost files](P72-new-machine-cannot-name-lost-files.md) |
| P80 | [A repeated `join` exits with 0 although the old key's revocation is not confirmed](P80-repeated-join-forgets-its-warning.md) |
| P81 | [`join` called a folder with a damaged `authority.pem` another node's](P81-join-calls-a-damaged-folder-another-nodes.md) |
| P82 | [At level 15, `join` and `check-removals` exit with 0 while the replaced machine still answers](P82-replaced-machine-answers-at-level-15.md) |
| Q1, Q2, Q3, N1, H1 | [After a restore, `--after` skipped deposits in silence](Q1-after-skips-renumbered-deposits.md) |
| Q4 | [A repair mixed two contexts of a deposit](Q4-repair-mixes-two-contexts.md) |
| Q5, X12 | [ISO's names of countries matched nothing](Q5-iso-names-of-countries-match-nothing.md) |
| Q6 | [Two values matched if both ended in the same ratio in brackets](Q6-ratio-in-brackets-matches-other-values.md) |
| Q7 | [A lab whose first leaves are gone is missing for 6 s after every restart](Q7-lab-waits-for-leaves-that-are-gone.md) |
| Q8 | [A withdrawal by number got a false 404 after a restore](Q8-withdrawal-of-a-saved-number-gets-404.md) |
| Q9 | [`withdraw N --yes` of 0.3.0 erased another file after a restore](Q9-old-withdraw-erases-another-deposit.md) |
| Q10 | [A gateway vouches for a number that it has only just missed](Q10-running-gateway-vouches-too-soon.md) |
| Q11 | [A bare number is not guarded after a backup of level 15, or at a lab of 0.3.0](Q11-level-16-leaves-earlier-numbers-unguarded.md) |
| Q12 | [After two restores, `--after` skipped a deposit of a lab that was cut off](Q12-after-trusts-an-unconfirmed-renumbered-lab.md) |
| Q13 | [A search outside a lab's precursors is sometimes charged](Q13-search-outside-a-labs-precursors-is-charged.md) |
| R1 | [Decoys of predicted libraries were saved as targets](R1-decoys-of-predicted-libraries-are-saved.md) |
| R2 | [Prosit's modifications were lost](R2-bare-labeled-peptide-hides-modifications.md) |
| R3, X2 | [An SDRF's town was published, or its country became another](R3-sdrf-publishes-a-town.md) |
| R4, R15 | [Joined sheets were read by their first header, and the researchers' sheet could shift by a column](R4-joined-sheets-are-read-by-their-first-header.md) |
| R5 | [A joined FASTA file merged two proteins](R5-joined-fasta-merges-two-proteins.md) |
| R7, R8, R22 | [An SDRF's label got the wrong reagent, a known term was dropped, and rows were not found](R7-sdrf-misreads-a-label-a-term-or-an-ending.md) |
| R9 | [A value that the SDRF calls `anonymized` stayed public](R9-anonymized-value-stays-public.md) |
| R10, R12, R14 | [PEAKS's sulfate, MassIVE-KB's label and an MSP's early fields were misread](R10-three-modifications-are-misread.md) |
| R11, R13, R16 | [A modification gets a wrong name or site](R11-modifications-get-wrong-names.md) |
| R17 | [An MGF's `CHARGE` overruled the charge in `PEPMASS`](R17-charge-overrules-pepmass.md) |
| R19, K22 | [A match was saved although its ions showed another form of the peptide](R19-ions-show-another-form.md) |
| R20, L7, R21, R24 | [Sound files were refused](R20-sound-files-are-refused.md) |
| R30, R33 | [A file at its listed path got a namesake's context, or was refused](R30-sdrf-ignores-a-listed-path.md) |
| R31 | [The command of 0.3.0 ended the warning about a run that it had misread](R31-old-command-ends-a-warning.md) |
| R32 | [A look-up missed a peptide that was spelt as in its file](R32-look-up-misses-a-sum.md) |
| R34 | [Sound tables were refused, or lost shared targets](R34-table-is-judged-as-a-library.md) |
| R35 | [Other spellings lost an SDRF's organism, or cut a range of dates](R35-sdrf-misreads-other-spellings.md) |
| R36 | [An error about a table's proteins gave a line of the run](R36-error-about-proteins-lacks-the-tables-line.md) |
| R37 | [An SDRF's abbreviations could give a wrong context](R37-sdrf-misreads-abbreviations.md) |
| S0, G1 | [A replica skipped a withdrawal, and its state differed from then on](S0-replica-skips-a-withdrawal.md) |
| S1, N3 | [An unfinished `--replace` brought a withdrawn run back](S1-unfinished-replacement-revives-a-run.md) |
| S2, S5, S8, H2 | [A confirmed correction of a context was undone](S2-confirmed-correction-is-undone.md) |
| S3, N2, S9 | [`--replace` lost the context, or brought back an earlier one](S3-replacement-takes-the-wrong-context.md) |
| S4, O2, P12 | [After a new key, a lost disk lost contexts or names](S4-new-key-loses-contexts-and-names.md) |
| S7 | [`--replace` with a corrected flag replaces nothing, and doubles the run](S7-replace-replaces-nothing.md) |
| S10 | [A lost disk forgot the withdrawal of a file that has no number](S10-lost-disk-forgets-a-barred-file.md) |
| S11 | [Files that got a receipt by their conversion were not replaced, and came back](S11-second-sources-are-not-recorded.md) |
| S12 | [A withdrawal left the context of an unfinished replacement on the disk](S12-withdrawal-leaves-a-replacements-context.md) |
| S13 | [a receipt stands for an earlier upload's entries](S13-receipt-for-an-earlier-upload.md) |
| S14 | [A full disk erased a deposit before its withdrawal was saved](S14-full-disk-erases-before-a-withdrawal-is-saved.md) |
| S15 | [A lost disk, an old node or a race can still leave a replacement searched](S15-replacements-after-a-lost-disk.md) |
| S16 | [After `lab settle`, two nodes handed the losing record back to each other](S16-two-nodes-hand-a-losing-record-back.md) |
| S20 | [A replacement got its receipt and left the old reading searched](S20-replacement-leaves-a-kept-deposit.md) |
| S21, S22 | [A silent node kept commands from hearing of withdrawals](S21-silent-node-hides-withdrawals.md) |
| S23 | [A deposit that had outlived a replacement was compared with nothing](S23-kept-deposit-is-compared-with-nothing.md) |
| S24 | [An abandoned replacement published a disease that had been removed](S24-abandoned-replacement-has-an-old-context.md) |
| S25 | [A revival by 0.3.0 inherited the withdrawn deposit's context](S25-revival-inherits-a-withdrawn-context.md) |
| S30 | [A restore undoes a removal from an allow-list that was made without the directory](S30-restore-undoes-a-removal-from-an-allow-list.md) |
| S31 | [A node that has lost a block shows its precursors to the blocked researcher](S31-restored-node-shows-its-bins-to-the-blocked.md) |
| S32 | [A later disk undoes a correction that was made after a loss was accepted](S32-accepted-loss-lets-a-later-disk-undo-a-correction.md) |
| S33 | [A restore just after the level has risen still forgets a block](S33-block-is-unguarded-after-the-level-rises.md) |
| S34 | [While a peer's disk hangs, a change of policy says that the peer lacks it](S34-hung-data-disk-keeps-a-block-unconfirmed.md) |
| S40 | [A lab that knows that it is damaged still vouches for itself](S40-damaged-lab-vouches-for-itself.md) |
| S41 | [One restart parted a lab's nodes for good, if the line between them was thin](S41-restart-parts-a-lab-on-a-thin-line.md) |
| S42 | [After a restart of the directory, an old lab on a thin line could not deposit](S42-directory-restart-stops-a-lab-on-a-thin-line.md) |
| S43 | [A node that starts during a restore of the directory forgets a confirmed block](S43-node-reads-the-policys-marks-too-early.md) |
| S44 | [A node that starts during a restore of the directory answers by a context that was corrected](S44-node-reads-the-contexts-too-early.md) |
| S49 | [A second restore lets a gateway cover a lab that it was about to find damaged](S49-second-restore-ends-a-doubt.md) |
| S50 | [A node without the directory vouches for a lab that its peer knows to be damaged](S50-peer-vouches-for-a-damaged-lab.md) |
| S51 | [After a restore of a backup of level 15, a node can forget a block](S51-backup-of-level-15-unblocks-at-a-starting-node.md) |
| S52 | [A restart of the directory gives curators 403](S52-restart-gives-curators-403.md) |
| SU1 | [A tip that failed once is not written again, so a restore undoes a correction in silence](SU1-failed-tip-is-never-written-again.md) |
| SU2 | [A context that was given by sending the file again is lost in silence](SU2-first-context-is-lost-in-silence.md) |
| SU3 | [A retirement after a restore erased a replacement that had a receipt](SU3-retirement-erases-a-replacement-with-a-receipt.md) |
| SU4 | [If the machine that took a correction is lost, a restore undoes the correction in silence](SU4-correction-is-in-only-one-nodes-tip.md) |
| SU5 | [A restore forgets a withdrawal by digest in silence, and an adoption then publishes that file](SU5-restore-forgets-a-withdrawal-by-digest.md) |
| SU7 | [Any file may replace a withdrawn deposit, and is then erased with it](SU7-another-run-replaces-a-withdrawn-deposit.md) |
| SU9 | [A later version of a library revives the scans that a withdrawal took out of it](SU9-later-version-revives-what-a-withdrawal-took-out.md) |
| T1, T3, T4, T5, T6, T7, T8, T9, T10 | [Tests were eased after they failed](T1-tests-were-eased.md) |
| T12 | [A revocation that a node has saved without its seal is lost in a restore](T12-revocation-without-its-seal-is-lost.md) |
| TC1 | [A repeated `withdraw DIGEST` erased a later deposit, and said that it withdrew nothing](TC1-repeated-withdrawal-erases-a-revival.md) |
| TC2 | [A node that lagged confirmed a file's withdrawal, and the file stayed searched](TC2-lagging-node-leaves-a-withdrawn-file.md) |
| TC3 | [A node that was dropped from a lab of three still confirms changes, which a lab of two can miss](TC3-dropped-node-confirms-changes.md) |
| TC4 | [A start on a full disk forgets withdrawn scans whose hashes are whole](TC4-start-on-a-full-disk-forgets-hashes.md) |
| TC6 | [A listed peer that has not answered lifts the hold for a dropped node](TC6-unstarted-peer-hides-a-dropped-node.md) |
| TC7 | [After a failed replacement is erased, the live deposit can never be restored from its own files](TC7-erased-replacement-bars-the-live-file.md) |
| TC8 | [With one damaged copy, `--replace` without a table erases a run's labels on every node](TC8-damaged-file-lets-a-replacement-drop-labels.md) |
| TF1 | [Python drops the first spectrum of a stream in a progress bar, and calls the answer complete](TF1-python-drops-the-first-spectrum-of-a-stream.md) |
| TF2 | [`lab watch` deposits the matches that `identify` did not identify](TF2-watch-deposits-matches-that-identify-rejected.md) |
| TF4 | [A FASTA file that says that its download broke passes for a whole background, and a pathogen is `detected`](TF4-broken-download-passes-for-a-whole-background.md) |
| TF5 | [`follow` hides a match that another mesh once had, and repeats sightings when the list of gateways changes](TF5-follow-hides-a-match-that-another-mesh-had.md) |
| TF6 | [Withdrawing a deposit makes `lab watch` publish the copy that it was holding](TF6-watch-forgets-a-withdrawn-runs-name.md) |
| TF7 | [`lab watch` deposits a run that its curator has declined, once its table is written anew](TF7-declined-run-is-deposited-with-its-next-table.md) |
| TG1 | [With `--skip-existing`, a newcomer's row gives its groups and its date to a namesake](TG1-skipped-row-gives-its-rights-to-a-namesake.md) |
| TG2 | [A sheet gives a second name to the address of a token's holder, even a revoked one](TG2-sheet-gives-a-token-holder-a-second-name.md) |
| TG3 | [`unbind-account --all` lets a revoked person in again, under a new name](TG3-unbinding-frees-a-revoked-account.md) |
| TG4 | [A guest whose address has changed gets a second name, and outlasts its revocation](TG4-revocation-misses-a-guest-whose-address-changed.md) |
| TG5 | [At level 18, a folder that 0.5.0 backed up brings back old dates and addresses](TG5-folder-of-050-brings-back-old-rows.md) |
| TG6 | [A sheet with `--login --replace` undoes `remove-from-group`, and says nothing](TG6-corrected-address-undoes-a-removal-from-a-group.md) |
| TG7 | [A second restore revives the token of an unbound account](TG7-later-backup-revives-an-unbound-accounts-token.md) |
| TH1 | [A node that is sent a withdrawn run with other flags keeps only a part of its hashes, and then takes the other scans](TH1-node-learns-a-part-of-a-withdrawn-run.md) |
| TH2 | [Once a lost deposit is retired and then withdrawn, every upload gets 409, also after an upgrade](TH2-withdrawing-a-retired-loss-stops-all-uploads.md) |
| TH3 | [A later version of a library revives withdrawn scans whose peaks were picked anew](TH3-later-version-revives-scans-that-were-picked-anew.md) |
| TH4 | [With lost hashes, withdrawn scans come back unasked if either deposit is part of a replacement](TH4-lost-hashes-do-not-stop-every-upload.md) |
| TH5 | [Two predicted libraries pass for copies, and the advised `--replace` erases the first](TH5-predicted-libraries-pass-for-copies.md) |
| TH7 | [A node that lacks a retired deposit's file advises `--replace=N`, and then refuses it](TH7-refilled-node-refuses-to-replace-a-retired-deposit.md) |
| TH8 | [Showing the lab the file of a retired deposit teaches it nothing](TH8-shown-file-of-a-retired-deposit-is-not-learnt.md) |
| TH9 | [A node keeps the hashes of a failed upload as those of the withdrawn deposit, and takes its other scans](TH9-node-hashes-its-own-reading-of-a-withdrawn-run.md) |
| TL1 | [A far researcher gets an answer that covers no lab](TL1-far-researcher-gets-no-labs.md) |
| TL2 | [An answer gets 200 and is then cut, when the gateway's memory is full](TL2-answer-is-cut-for-memory.md) |
| TL3 | [A default answer reaches a far researcher late, and the gateway could tell](TL3-slow-start-makes-an-answer-late.md) |
| TL4 | [The page's bundles are refused, although their gzip fits the socket](TL4-bundle-is-refused-although-it-fits.md) |
| TL5 | [An empty line after a body gets the connection's next search refused](TL5-empty-line-ages-the-next-request.md) |
| TO1 | [A node of three vouches with a replaced machine, so `complete` answers show a removed disease](TO1-replaced-machine-vouches-through-a-peer.md) |
| TO2 | [A node that is moved from an early backup goes on alone, and a lab of two loses a deposit with one disk](TO2-early-backup-makes-a-lone-node.md) |
| TO3, TC5 | [A node that lacks a retired deposit takes its scans](TO3-node-without-a-retired-file-takes-its-scans.md) |
| TO4 | [Two further nodes confirm changes while the lab's handover is open](TO4-further-nodes-bypass-a-handover.md) |
| TO5 | [A move by the guide's list of files forgets the withdrawn scans](TO5-move-forgets-withdrawn-scans.md) |
| TR1 | [After one try with the other mesh's token, `follow` hides a match for good](TR1-refused-try-joins-two-meshes.md) |
| TR2 | [A FASTA file with dots for gaps turns a detected protein into `not_detected`](TR2-gaps-are-read-as-stops.md) |
| TR3 | [One unlabelled match makes a positive TMT run `not_detected`](TR3-one-plain-match-makes-a-labelled-run-negative.md) |
| TR4 | [A Glu-C sample is `not_detected` for a protein that is held only as tryptic peptides](TR4-sample-of-another-enzyme-is-not-detected.md) |
| TR5 | [A lab that misses one request for marks hides a correction from a run with `--where`](TR5-short-stall-hides-a-correction.md) |
| TR6 | [A merge with a folder of 0.5.0 turns a positive sample's `not_searchable` into `not_detected`](TR6-merge-trusts-holdings-of-050.md) |
| TR7 | [Python's `seen` gives no warning for an ion trap's scans that come from pyteomics](TR7-python-says-nobody-saw-an-ion-traps-scan.md) |
| TR8 | [With one look-up for a whole merge, a sample of another chemistry gets a false `other_forms`](TR8-one-look-up-gives-a-merge-a-false-reason.md) |
| TS1 | [`lab context` undoes a later correction when it tries again](TS1-retried-correction-undoes-a-later-one.md) |
| TS2 | [`deposit --replace` of several files erases a deposit that was kept after it began](TS2-several-files-overrule-a-keeping.md) |
| TS3 | [A replacement that waits for its lab erases a later deposit, and overrules a keeping or a correction](TS3-waiting-replacement-overrules-later-changes.md) |
| TS4 | [A late `DELETE /v1/files/DIGEST` erases a run that was revived with `--replace=N`](TS4-late-file-withdrawal-erases-a-revival.md) |
| TS5 | [A plain `revive=N` of a replaced deposit outlasts the withdrawal of its run](TS5-revival-outlasts-a-replaced-runs-withdrawal.md) |
| TS6 | [After a restore, a repeated `withdraw DIGEST` erases the only copy of a revival that has a receipt](TS6-repeated-withdrawal-erases-a-set-aside-revival.md) |
| TS8 | [`lab settle --adopt --revive N` that waits for its lab outlasts a confirmed withdrawal](TS8-waiting-adoption-outlasts-a-withdrawal.md) |
| TT1 | [If the tiers or the replicas restart after a restore, an early upload still gets another receipt's number](TT1-restart-skips-the-wait-for-new-numbers.md) |
| TT2 | [At level 18 a revival does not wait after a restore, and gets another receipt's number](TT2-early-revival-takes-a-receipts-number.md) |
| TT3 | [A further node ends a handover in a silent peer's place, so `complete` answers show a removed disease](TT3-further-node-ends-a-handover.md) |
| TT4 | [An unstarted peer still lifts the hold for a dropped node that was last heard under 0.5.0](TT4-upgraded-node-forgets-a-dropped-peer.md) |
| TT5 | [A lab of three whose nodes all get new addresses confirms nothing, and `status` names the wrong step](TT5-new-addresses-stop-a-lab-of-three.md) |
| TT7 | [A revoked node holds up a lab of three until its successor runs, and `status` does not say so](TT7-revoked-node-holds-up-a-lab-unnamed.md) |
| U1, U2, K7, K8 | [`lab watch` revived a withdrawn run, or sent a declined one](U1-watch-revives-a-withdrawn-run.md) |
| U3, U12 | [Clients stayed at a gateway that was cut off, or on dead connections](U3-clients-do-not-fail-over.md) |
| U4, W6 | [A run kept the matches of a deposit that was withdrawn meanwhile](U4-run-keeps-stale-matches.md) |
| U6 | [`--after` skipped a lab that the search for variants lacked](U6-after-skips-a-lab-that-the-variants-lacked.md) |
| U7, X4, L11 | [Large look-ups fail in every try](U7-large-look-ups-fail.md) |
| U8, U18 | [`follow` printed a match that was ruled out, or succeeded when it was stopped](U8-follow-misleads.md) |
| U9 | [`as_of` gave other hits with no warning](U9-as-of-gives-other-hits.md) |
| U11, U13, U20 | [Python hung after a fork or in a pool, or ended a run for one charge](U11-python-hangs-or-ends-a-run.md) |
| U14 | [A gateway that is cut off rejects a good token](U14-cut-off-gateway-rejects-a-good-token.md) |
| U15 | [`lab watch` neither deposited nor named a file beside an unreadable one](U15-watch-passes-over-a-file.md) |
| U30 | [The page threw a run's complete batches away when it asked again](U30-asking-again-wipes-a-finished-run.md) |
| U31 | [An apostrophe against formulas spoiled a file's name and an mzTab's settings](U31-guarded-file-name-fits-no-run.md) |
| U32 | [Clients can stay at a gateway that reaches the directory but no lab](U32-clients-stay-at-a-gateway-without-aggregators.md) |
| U33 | [An unrelated withdrawal during `--variants` cost a run its matches](U33-strangers-withdrawal-costs-a-run-its-matches.md) |
| U34 | [`follow` forgets a rival if its file changes while the rival's lab is down](U34-follow-forgets-rivals-when-a-spectrum-is-added.md) |
| U40 | [Another flag publishes the very file that was withdrawn](U40-flag-revives-a-withdrawn-file.md) |
| U41 | [The same command revives a withdrawn run once its table has grown](U41-grown-table-revives-a-withdrawn-run.md) |
| U42 | [A resumed `identify` is complete and even, though it lacks a deposit and a lab](U42-resumed-run-is-complete-without-a-deposit.md) |
| U43 | [A repeated `identify --require-complete` throws away the matches that it had](U43-repeated-identify-swaps-a-labs-matches-away.md) |
| U44 | [Asking again on the page swaps one lab's hits for another's](U44-asking-again-swaps-a-labs-hits-away.md) |
| U45 | [Naming another gateway first erases an unfinished `identify`](U45-other-gateway-wipes-an-unfinished-run.md) |
| U46 | [Python's `as_of` repeats an identification at another false discovery rate](U46-python-as-of-forgets-the-fdr.md) |
| U47 | [A table's decoys were saved if its proteins had another heading](U47-decoys-of-a-tables-protein-column-are-saved.md) |
| U48 | [Joined mzSpecLib files lost the targets after a file of decoys](U48-joined-mzspeclib-loses-its-later-targets.md) |
| U49 | [A pooled run was published as healthy if its patients were anonymized](U49-pooled-run-gets-its-controls-disease.md) |
| U50 | [A table that numbered its rows under `Num` lost all matches but the first](U50-column-of-row-numbers-is-taken-for-ranks.md) |
| U60 | [Long labels made `POST /v1/identify` reply after its deadline](U60-long-labels-make-identify-late.md) |
| U61 | [A repeated run forgot a rival, and identified what it had ruled out](U61-repeat-forgets-a-rival.md) |
| U62 | [A small file of two enzymes lost a true protein](U62-few-peptides-of-a-second-enzyme.md) |
| U63 | [A client swapped a sound gateway's answer for that of an isolated one](U63-isolated-gateways-answer-wins.md) |
| U70 | [The decoys of an mzTab were deposited if their column had the scope of a run](U70-mztab-decoys-of-a-run-are-saved.md) |
| U71 | [An SDRF row with a blank data file was dropped in silence, so a pool with a patient was published as healthy](U71-sdrf-drops-a-row-without-a-file.md) |
| U72 | [A PIN's matches were dropped in silence if their SpecIds were titles that end in three numbers](U72-pin-takes-a-titles-number-for-a-rank.md) |
| U73 | [`--column` was ignored in silence for pepXML and mzIdentML, so matches that failed the named q-value were deposited](U73-column-is-ignored-for-xml.md) |
| U74 | [A table whose ranks count from 0 had its second-ranked matches deposited](U74-ranks-from-zero-let-second-matches-pass.md) |
| U75 | [After a step back to 0.3.0, the same command revived a withdrawn run](U75-step-back-revives-a-withdrawn-run.md) |
| U76 | [An SDRF's country `NA` was taken for a blank in silence](U76-sdrf-takes-namibia-for-a-blank.md) |
| U77 | [A no-break space beside an SDRF's data file parted the row from its run](U77-no-break-space-parts-an-sdrf-row.md) |
| U78 | [Of two terms in an SDRF's cell, only the first was read](U78-sdrf-reads-only-a-cells-first-term.md) |
| U79 | [The residues around `(K)PEPK(A)` were read as modifications](U79-flanks-are-read-as-modifications.md) |
| U90 | [A node of 0.3.0 that is set up later revives a run that was withdrawn at level 16](U90-late-old-node-revives-a-withdrawn-run.md) |
| U91 | [A merged MGF and its runs are not always told apart, or known as one](U91-runs-of-a-merged-file-count-as-one.md) |
| U92 | [After a restore, `withdraw DIGEST N --yes` of 0.3.0 still erases another deposit](U92-old-withdraw-of-mixed-names-erases-another-deposit.md) |
| U93 | [A second restart, before level 16 is given back, leaves numbers unguarded](U93-second-restart-leaves-numbers-unguarded.md) |
| U94 | [The command of 0.3.0 revives a run that was recorded with its origin](U94-old-command-revives-a-run-with-an-origin.md) |
| U95 | [A failed deposit was doubled if it was repeated with a grown table](U95-failed-deposit-is-doubled-by-a-grown-table.md) |
| U96 | [A withdrawn wrong reading comes back once it has been corrected](U96-corrected-reading-comes-back.md) |
| U97 | [A much stricter table doubles a live run](U97-stricter-table-doubles-a-run.md) |
| U100 | [An mzTab's decoys were saved if `opt_global_is_target` marked them](U100-mztab-column-of-targets-is-ignored.md) |
| U101 | [In a PIN whose ScanNr counts its rows, later ranks entered the estimate of q-values](U101-later-ranks-enter-the-estimate.md) |
| U102 | [One row of rank 0 dropped all the other matches of its run](U102-stray-rank-of-zero-drops-a-run.md) |
| U103 | [A pool with a gap was published as healthy if its control was written by accession](U103-sdrf-misses-a-control-by-its-accession.md) |
| U104 | [A cell's second name was lost unless it followed as `;NT=`](U104-sdrf-loses-a-name-that-is-joined-otherwise.md) |
| U105 | [`(K)PEPK(X)` was saved with a loss of lysine](U105-rare-flank-is-read-as-a-modification.md) |
| U110 | [After one run of a merged file was corrected, the next was told to replace it](U110-corrected-run-takes-its-neighbour.md) |
| U111 | [A weak run of a merged file was told to replace another](U111-weak-run-is-taken-for-its-neighbour.md) |
| U112 | [A withdrawn run of a merged file came back if `--run` was spelt otherwise](U112-spelling-of-a-run-revives-it.md) |
| U113 | [A file of one run passed for merged, and came back with `--run`](U113-single-run-passes-for-merged.md) |
| U114 | [The correction of one run of a merged file was told to replace another](U114-correction-is-sent-to-another-run.md) |
| U115 | [A stretch of a large live run is saved again unasked](U115-stretch-of-a-large-run-is-doubled.md) |
| U116 | [Two commands that send one run at once, with different tables, double it](U116-two-tables-at-once-double-a-run.md) |
| US2 | [A sample is `detected` for the wrong strain, on another sample's peptides](US2-strain-is-detected-by-another-samples-peptides.md) |
| US3 | [Copied spectra lower the protein q-values, and turn candidates into `detected`](US3-copied-spectra-lower-protein-q-values.md) |
| US4, CL4 | [`--merge --background` leaves the host's peptide a confident variant](US4-merge-ignores-the-background-for-variants.md) |
| US5 | [A variant of a peptide that the host has too is given to the pathogen alone](US5-variant-of-a-shared-peptide-is-the-pathogens.md) |
| US6 | [A sample of another host is `detected`, and a study drops its warning](US6-sample-of-another-host-loses-its-warning.md) |
| US7 | [`not_detected` is said of a protein that no held spectrum could have matched](US7-unmatchable-protein-is-not-detected.md) |
| US9 | [`follow --sightings` announces late labels as a second run](US9-follow-takes-late-labels-for-a-new-run.md) |
| US10 | [`seen` says that nobody has seen a spectrum that its options cannot match](US10-seen-says-nobody-without-a-warning.md) |
| US13 | [The table of variants hides a missing lab](US13-variants-table-hides-a-missing-lab.md) |
| US15 | [A corrected table in a watched folder can only double the run](US15-corrected-table-doubles-a-watched-run.md) |
| V1, V2, V3 | [A split of 0.3.0 got past the comparison, or stopped a sound directory](V1-split-gets-past-the-comparison.md) |
| V4 | [A gateway that missed a change through a replica of 0.3.0 stayed wrong after the upgrade](V4-gateway-keeps-what-it-missed.md) |
| V6 | [A withdrawal in a dropped history erased the name of the deposit that got its number](V6-dropped-withdrawal-erases-a-live-name.md) |
| V8 | [After a restore, a repeated sheet put a removed researcher back in a group](V8-repeated-sheet-undoes-a-removal-from-a-group.md) |
| V9 | [A gateway waited on a thin line to one replica, and obeyed a revoked token meanwhile](V9-thin-line-to-one-replica-keeps-a-revoked-token.md) |
| V10 | [After a restore, a repeated sheet succeeds but its token stays dead](V10-repeated-sheets-token-stays-dead.md) |
| V11 | [`admin invite` still overwrote an invitation that replaces a key](V11-invite-overwrites-a-replacing-invitation.md) |
| V12 | [An administrator's command gave up at a replica of a minority](V12-command-gives-up-at-a-minority.md) |
| V20 | [Damage at the end of a snapshot keeps a replica from starting](V20-damaged-end-of-a-snapshot-stops-a-replica.md) |
| V21 | [Damage to the file `level` keeps a node from starting](V21-damaged-note-of-the-level-stops-a-node.md) |
| V22 | [An old lab far from the directory again needs over five seconds after a restart](V22-old-far-lab-restarts-too-slowly-again.md) |
| W1, W2, U10, L9 | [A search used another token, or other settings, than were shown](W2-page-mixes-tokens-and-settings.md) |
| W3, M8 | [A title or a lab's label became a formula in a spreadsheet](W3-text-becomes-a-formula.md) |
| W4, U16, U19 | [A look-up said that nobody holds a protein, hid a missing lab, or ignored its background](W4-look-up-misleads.md) |
| W5, W7, W8, W9 | [The page loses a result to a dropped file, and fails with no help](W5-page-fails-with-no-help.md) |
| W100 | [A lab with half a million records is `stalled` for a moment after its start](W100-old-lab-stalls-after-its-start.md) |
| W110 | [A replacement that is discarded leaves the old deposit's context in the ledger](W110-discarded-replacement-keeps-a-context.md) |
| W120 | [A replica that got the lead amid its admission stopped the directory](W120-newcomer-leads-before-it-is-admitted.md) |
| W130 | [An earlier upload is erased although its record is on its way](W130-discarded-upload-has-a-record.md) |
| W131 | [A few schedules with replacements did not end at rest](W131-rare-schedules-do-not-recover.md) |
| W140 | [A restart of the directory lets a gateway cover a lab that it was about to find damaged](W140-restart-ends-a-doubt.md) |
| W170 | [Libraries and tables were misread in silence](W170-files-were-misread-in-silence.md) |
| W190 | [A replaced file took a link's mode or a stranger's ownership](W190-files-go-to-a-link-or-a-stranger.md) |
| W191 | [Stored entries that name no peptide can crowd a match out of the ten hits](W191-nameless-entries-crowd-matches-out.md) |
| W200 | [Withdrawn scans came back in a rounded part, or by an adoption](W200-withdrawn-scans-come-back.md) |
| W201 | [The advice about copies went in circles, and named no file](W201-advice-about-copies-goes-in-circles.md) |
| W203 | [A copy of a withdrawn deposit passed while the only node with its hashes was silent](W203-silent-peer-has-the-only-hashes.md) |
| W210 | [A node that was taken out of `peers` gave withdrawn deposits across a cut](W210-dropped-node-is-covered-across-a-cut.md) |
| W211 | [A move under another name was no handover](W211-move-under-another-name.md) |
| W220 | [A lab replaces while its node of 0.4.0 is down](W220-replacement-passes-a-stopped-node.md) |
| W221 | [A replacement could not be undone](W221-replacement-cannot-be-undone.md) |
| W223, W226 | [A busy lab of several nodes refused sound uploads around replacements](W223-needless-refusals-around-replacements.md) |
| W224 | [Adopting a replacement withdraws its old deposit, and the commands do not say so](W224-adoption-withdraws-a-deposit-unannounced.md) |
| W225 | [A withdrawal is refused although it has taken effect](W225-refused-withdrawal-has-taken-effect.md) |
| W230 | [A node that reaches the directory but no peer answers a blocked researcher](W230-node-without-peers-ignores-a-noted-block.md) |
| W231 | [A USI with a placeholder for its collection takes a run's name out of the lab](W231-placeholder-usi-names-a-private-run.md) |
| W232 | [`identify --variants` calls peptides of the background confident variants](W232-variants-ignore-the-background.md) |
| W233 | [The web page does not warn of a DIA run](W233-page-is-silent-about-a-dia-run.md) |
| W234 | [A q-value with a decimal comma passed the cut](W234-q-value-with-a-comma-passes-the-cut.md) |
| W235 | [A DDA run with windows over 4.5 m/z was called DIA](W235-wide-dda-window-is-called-dia.md) |
| W236 | [The checksums of a Parquet file's pages are not checked](W236-parquet-checksums-are-not-checked.md) |
| W240 | [A replacement that was lost or retired erased the deposit that it was to replace](W240-lost-replacement-erases-the-old-deposit.md) |
| W242 | [The disks of a history that was given up brought a withdrawn run back in silence](W242-abandoned-disks-revive-a-run.md) |
| W243 | [A withdrawal that had missed a keeping was confirmed while its run stayed searched](W243-withdrawal-misses-a-keeping.md) |
| W244 | [A restored directory got a replacement without the withdrawal of its old deposit](W244-restoration-misses-a-peers-news.md) |
| W245 | [A full disk, a restore and a crash published a deposit without its context](W245-full-disk-and-restore-lose-a-context.md) |
| W246 | [A replacement was withdrawn as it was published, because its own predecessor named it](W246-reading-replaces-its-own-successor.md) |
| W247 | [A few schedules doubled or revived a run](W247-rare-schedules-give-wrong-answers.md) |
| W260 | [A small part of a live deposit was doubled unasked if its peaks were rounded](W260-rounded-part-of-a-live-deposit-is-doubled.md) |
| W290 | [`lab settle --adopt --accept-loss` accepted the loss even if the adoption was refused](W290-refused-adoption-accepts-the-loss.md) |
| W291 | [`lab settle --adopt` doubled live scans unasked](W291-adoption-doubles-live-scans.md) |
| W292 | [A node that lost `peers.json` forgot a peer that was dropped](W292-lost-list-forgets-a-dropped-peer.md) |
| W293 | [A grant with `--lift` ended a removal even if it then failed](W293-failed-grant-lifts-a-removal.md) |
| W295 | [Regionals that were short of CPU gave partial answers, and nobody was refused](W295-avoided-regionals-hide-their-lag.md) |
| W301 | [A replica's `/healthz` says `ok` while it serves nobody](W301-waiting-replica-is-called-well.md) |
| W302 | [`lab doctor` blames the clock for lapsed certificates](W302-doctor-blames-the-clock.md) |
| W330 | [A deposed leader's log had a replacement without the one before it, and a restore doubled the run](W330-tail-has-half-a-chain.md) |
| W331 | [A full disk made a lone node give up a number that answers had counted](W331-full-disk-renumbers-a-counted-deposit.md) |
| W332 | [After a restore, a replacement could be searched by a context that was not its latest](W332-replacement-gets-a-stale-context.md) |
| W333 | [A notice of retirements made an answer miss a run that had just been replaced](W333-notice-hides-a-replaced-run.md) |
| W334 | [An unfinished replacement stayed on the disk after its run was withdrawn](W334-revival-outlasts-its-withdrawal.md) |
| W335 | [A restore of the directory made a sound lab `damaged`, if it had revived a run](W335-revived-run-makes-a-restored-lab-damaged.md) |
| W340 | [A file that had lost its number doubled a run, or brought a withdrawn one back](W340-displaced-file-revives-a-run.md) |
| W341 | [A withdrawal left the file of a replacement that was retired meanwhile](W341-withdrawal-misses-a-retired-replacement.md) |
| W342 | [A restore gave deposits today's date, which kept their lab out at level 16](W342-restore-dates-deposits.md) |
| W360 | [A search with `as_of` covered later deposits of a lab that its first view had left out](W360-as-of-covers-later-deposits.md) |
| W370 | [A gateway that lost the directory as it started called healthy labs `unproven`](W370-gateway-cut-off-as-it-starts.md) |
| W410 | [`lab watch --convert` skipped a vendor's file whose name was taken](W410-vendors-file-of-a-taken-name.md) |
| W411 | [`--replace` dropped labels in silence, and two messages misled](W411-three-messages-mislead.md) |
| W412 | [Under a flood of costly sightings, hardly any was finished](W412-flood-of-sightings-finishes-none.md) |
| W460 | [A gateway that sleeps through an accepted loss lacks the lab, and may bring the loss back](W460-gateway-sleeps-through-an-acceptance.md) |
| W480, W482 | [A node named a replaced deposit's retirement without its replacement](W480-notice-outruns-a-replacement.md) |
| W481 | [One late tip made a lab need its operator after any later restore](W481-late-tip-needs-an-operator.md) |
| W483 | [An upload whose record was lost meanwhile got a number without being compared](W483-upload-is-numbered-unjudged.md) |
| W484 | [A lab was confirmed before a node of another history had reported its lost receipts](W484-lab-is-confirmed-before-its-loss.md) |
| W485 | [After a restore from a backup of 0.2.0, a bare number could withdraw another file](W485-bare-number-of-a-false-record.md) |
| W486 | [A deposit that came back from a lost history waited for its curator needlessly](W486-displaced-file-waits-needlessly.md) |
| W487 | [Marks confused deposits whose digests begin alike](W487-marks-confuse-alike-digests.md) |
| W488 | [A restore that lost the retirement of a replacement doubled its run](W488-lost-retirement-doubles-a-run.md) |
| W489 | [A withdrawal that a power cut had interrupted was listed as done, and stayed searched](W489-half-made-withdrawal-stays-searched.md) |
| W490 | [A replacement missed a confirmed correction, if a later one had failed](W490-failed-correction-hides-a-confirmed-one.md) |
| W491 | [A withdrawal was confirmed although the deposit's predecessor was searched again](W491-withdrawal-leaves-its-predecessor.md) |
| W492 | [A restoration gave back a replaced deposit's withdrawal without its replacement](W492-restoration-withdraws-without-publishing.md) |
| W493 | [A peer took a record without its context, and the deposit was searched without one](W493-record-travels-without-its-context.md) |
| W494 | [An interrupted withdrawal passed for a replacement, and a sound lab was `damaged`](W494-interrupted-withdrawal-passes-for-a-replacement.md) |
| W495 | [Disks of an abandoned history brought a withdrawn run back, and the lab did not say so](W495-abandoned-disks-revive-a-run-in-silence.md) |
| W496, W497 | [A lone node that had lost an unpublished file could stay behind](W496-lab-stays-behind-a-lost-file.md) |
| W498 | [After a node had lost its keys, the directory could keep a context that nobody could open](W498-context-is-not-sealed-again.md) |
| W540 | [A claim gave a second name to somebody whom a sheet had named](W540-claim-gives-a-second-name.md) |
| W550 | [A tip with other files counted as a witness of an old backup's numbers](W550-tip-of-other-files-counts-as-a-witness.md) |
| W551, W552, W553, W554, W555 | [What a lab did wrong when disks of an abandoned history came back](W551-keeping-erases-the-last-reading.md) |
| W556, W557 | [A node adopted a reading that never had a number, and erased one that had](W556-another-reading-is-adopted.md) |
| W558, W559, W560, W561, W562 | [What the million schedules at 14b2d6fc found and we fixed](W558-what-the-second-million-found.md) |
| W563 | [A gateway that has seen two histories of a lab lets it vouch for the longer](W563-gateway-trusts-the-longer-history.md) |
| W564 | [After a restore, a node listed a deposit as lost while its peer had the file](W564-deposit-is-briefly-called-lost.md) |
| W570 | [A deposit that had lost its record came back without its confirmed context](W570-context-goes-with-a-lost-record.md) |
| W571 | [One restore of the directory could double a library](W571-restore-doubles-a-library.md) |
| W572 | [After a loss, a library got a new number beside a copy of its scans](W572-library-is-adopted-beside-its-copy.md) |
| W573, W574 | [Two more ways in which a restore undid a confirmed context in silence](W573-confirmed-context-is-undone.md) |
| W576 | [A replacement that came back from a lost history missed a later correction](W576-returning-replacement-misses-a-correction.md) |
| W577 | [A node on an abandoned disk had a published revival erased](W577-abandoned-disk-erases-a-revival.md) |
| W578 | [A lab whose nodes came back with two histories stayed unconfirmed](W578-three-nodes-never-agree.md) |
| W600 | [A replacement that has lost a race waits 15 s for its own file](W600-outrun-replacement-waits-for-its-own-file.md) |
| W601 | [While the directory is slow, withdrawals can starve an upload](W601-withdrawals-starve-an-upload.md) |
| WR1 | [A withdrawal that met a second one was confirmed, and the run stayed searched](WR1-withdrawal-trusts-another-request.md) |
| WR2 | [A withdrawal at a peer that had not heard of an earlier one was confirmed, and a revival was published afterwards](WR2-second-race-of-withdrawals.md) |
| X1, M6 | [A damaged or unfinished database was saved short, or with its decoys](X1-damaged-database-is-saved-short.md) |
| X3, X6, X9, N8, K40 | [Look-ups, filters, costly searches or long texts shut others out](X3-one-researcher-shuts-others-out-of-a-lab.md) |
| X5 | [One token's bodies left others with no reply by the deadline](X5-large-bodies-hold-up-others.md) |
| X7 | [A database of 40 KB stopped all of a node's deposits, or filled its disk](X7-looping-database-stops-all-deposits.md) |
| X8, X11 | [A small upload took a lab past its memory, or filled its disk](X8-small-upload-exhausts-a-lab.md) |
| X20 | [One slow lab got a large batch refused at any deadline](X20-slow-lab-gets-a-large-batch-refused.md) |
| X21 | [Honest labs were `overloaded`, since they share a ration of long texts](X21-honest-labs-exhaust-their-leafs-ration.md) |
| X30 | [`lab watch --prefiltered` took the engine's raw output in place of the filtered table](X30-prefiltered-watch-takes-the-raw-table.md) |
| X31 | [The matches that MaxQuant had rejected were saved from `msmsScans.txt`](X31-maxquants-rejected-scans-are-saved.md) |
| X32 | [A run stayed synthetic after its SDRF file was corrected to `not synthetic`](X32-corrected-sheet-leaves-a-run-synthetic.md) |
| X33 | [A replacement kept the disease and the country that its SDRF file withheld](X33-replacement-inherits-withheld-fields.md) |
| X34 | [A modification was saved on another residue than the one that its list named](X34-listed-letter-is-not-compared.md) |
| X35 | [A runner-up was saved in place of a best match that a check had left out](X35-runner-up-takes-a-left-out-matchs-place.md) |
| X36 | [A filter for `COVID-19` found `COVID-19 (PCR: negative)`](X36-remark-in-brackets-is-dropped.md) |
| X37 | [Python found nothing in silence for a filter by `None`, or as of an answer without labs](X37-python-searches-for-nothing-in-silence.md) |
| X38 | [Runs whose SDRF file listed TMT2plex, iodoTMT6plex or TMT10plex got the label TMT6plex](X38-other-tags-are-called-tmt6plex.md) |
| X40 | [`lab watch --prefiltered` took the raw table while the filtered one had not settled](X40-touched-table-ends-a-prefiltered-hold.md) |
| X41 | [`HeLa` did not find `HeLa (RRID:CVCL_0030)`](X41-term-with-a-dash-hides-its-name.md) |
| X42 | [An SDRF's `not synthetic` removed the origin `clinical`](X42-not-synthetic-removes-other-origins.md) |
| X43 | [The residue that an mzIdentML's modification named was not compared](X43-mzidentml-residue-is-not-compared.md) |
| X44 | [Python searched for the name of a `(str, Enum)` member](X44-python-searches-for-an-enums-name.md) |
| X45 | [The scans that MaxQuant 2 had rejected were still saved](X45-maxquant-2s-rejected-scans-are-saved.md) |
| X46 | [A runner-up was still saved if the score of its table was not read](X46-tied-runner-up-is-saved.md) |
| X47 | [A replacement stays synthetic although its SDRF file says `not synthetic`](X47-replacement-stays-synthetic-against-its-sheet.md) |
| X50 | [`lab watch --prefiltered` deposits the raw table if the filtered one accepts nothing](X50-empty-filtered-table-lets-the-raw-one-in.md) |
| X51 | [A PIN whose ids are titles lost its decoys from the estimate if their ids were marked](X51-pin-with-titles-loses-its-marked-decoys.md) |
| X52 | [Percolator's right winner was left out beside an incomplete runner-up with the same q-value](X52-winner-is-left-out-beside-an-incomplete-tie.md) |
| Y1, Y7 | [True variants were refuted by their own isotope peaks, and a held peptide still passed for a variant](Y1-isotope-peaks-refute-true-variants.md) |
| Y2, Y4, Y6 | [`follow` printed a withdrawn match, lost contexts at a stop, and withheld a match](Y2-follow-prints-from-a-stale-round.md) |
| Y3, Y5 | [The rule for short peptides lost true proteins, and gave a host's peptide to a pathogen](Y3-short-pieces-lose-true-proteins.md) |
| Y8 | [`follow --once` exited with 0 and lacked a match that the mesh still held](Y8-follow-once-drops-a-held-match.md) |
| Y9 | [The guess of the enzyme lost true proteins](Y9-guessed-enzyme-loses-true-proteins.md) |
| Y10 | [The guess of the enzyme missed a second one within a file](Y10-second-enzyme-in-a-file-is-missed.md) |
| Z1 | [`--replace` withdraws another run of the same file](Z1-replace-withdraws-another-run-of-the-file.md) |
| Z2 | [`--replace` withdraws a library of the same name for one shared spectrum](Z2-replace-withdraws-a-namesake.md) |
| Z3 | [An abandoned `--replace` erased a later one that had a receipt](Z3-abandoned-replacement-erases-a-later-one.md) |
| Z4 | [A new node withdrew a revival for which 0.3.0 had given a receipt](Z4-new-node-withdraws-a-revival.md) |
| Z5 | [`withdraw` of 0.3.0 stops at a deposit that has been replaced](Z5-old-withdraw-stops-at-a-replaced-deposit.md) |
| Z6 | [Withdrawing a replacement left the first reading searched](Z6-withdrawn-replacement-leaves-the-first-reading.md) |
| Z7 | [A `--replace` with another table that was still retrying revived a withdrawn run](Z7-retried-replacement-revives-a-run.md) |
| Z8 | [Going back to the first table doubles a run](Z8-first-table-doubles-the-run.md) |
| Z9 | [In a lab of mixed releases, a revived run could get its receipt with one copy](Z9-revival-gets-a-receipt-with-one-copy.md) |
| Z10, Z11 | [The lab's advice on replacements could double a run, or erase the right reading](Z10-advice-on-replacements-misleads.md) |
| Z12 | [A rival that was retired during its run's withdrawal stayed on the disks](Z12-retired-rival-outlasts-a-withdrawal.md) |
| Z13 | [A context that no disk had could leave a lab with a new key waiting for it](Z13-unsaved-context-blocks-a-lab-with-a-new-key.md) |
| Z14 | [After a restore, a lab was covered without a deposit that it had yet to publish again](Z14-lab-is-covered-before-it-has-published-again.md) |
| Z15 | [A repeated withdrawal missed a revival that was under way at another node](Z15-repeated-withdrawal-misses-a-revival.md) |
| Z16 | [A barred replacement overwrote the context of a revival](Z16-barred-replacement-overwrites-a-context.md) |
| Z17 | [A second restore ended a gateway's doubt of a lab that had gone back](Z17-second-restore-ends-a-doubt.md) |
