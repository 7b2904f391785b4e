# The journal

No outside party has audited or reviewed SpectraMesh. Every "independent" audit or review in these pages was made within the project.

One file for each key decision: the problem and how we knew, the options with their numbers and commits,
what failed, and our wrong guesses. Designs that lost are in the history, at the commits named.

[bugs/](bugs) has a page for each bug that has been found since, fixed or open. [changed-tests.md](changed-tests.md) says whether the tests that those fixes changed are as strict as before, and [cost-of-fixes.md](cost-of-fixes.md) what they cost together. [cost-of-fixes-0.4.md](cost-of-fixes-0.4.md) does that for the fixes after 0.3.0.
[leads-after-0.5.md](leads-after-0.5.md) has what testers suspect, and nobody has followed up.
[review-of-0.5.md](review-of-0.5.md) judges the weakened tests and the inherent limits of 0.5.0, and sorts its bugs into families.

| The answer | |
|---|---|
| [score.md](score.md) | One score, to the last digit on every machine |
| [routing-and-ceilings.md](routing-and-ceilings.md) | Who routes, pins, and what a summary may say |
| [names-and-all-clears.md](names-and-all-clears.md) | A name is given once, a looser policy names its version, and commands say who has not heard |
| [unidentified-spectra.md](unidentified-spectra.md) | Sightings, the index that stays on the disk and its roofline, traces, and archives |
| [file-formats.md](file-formats.md) | Our own readers, and the files that real tools write |
| [corrected-readers.md](corrected-readers.md) | How a reader can be corrected without changing, doubling or reviving a deposit |
| [fifth-revision.md](fifth-revision.md) | Giving a library's entries their peptides' m/z, reading Parquet, and still restoring what 0.4.0 read |
| [readers-between-levels.md](readers-between-levels.md) | Correcting the readers with no new revision, and still restoring what 0.3.0 read |
| [a-million-schedules.md](a-million-schedules.md) | The schedules of replacements send the real request. What they cost, and what they found |
| [only-a-whole-replacement-takes-over.md](only-a-whole-replacement-takes-over.md) | A replacement that is lost or retired before it is published leaves the old deposit whole |
| [named-and-seen.md](named-and-seen.md) | One rule for late replacements, revivals, corrections and adoptions, and a random test of it |
| [one-entry-replaces.md](one-entry-replaces.md) | The record decides a replacement, and withdraws the old deposit as it is published. It replaces the entry below |
| [lines.md](lines.md) | How a replacement finished by itself in 0.4.0 |
| [dialects.md](dialects.md) | Each engine's table declared, and its matches held against their masses and ions |
| [lying-labs.md](lying-labs.md) | What a leaf can and cannot check about a lab |
| [access.md](access.md) | A lab's policy and budgets, and what a permitted researcher can still learn |
| [leaks-under-the-defaults.md](leaks-under-the-defaults.md) | Misspelt blocks, USIs, the summary and `/healthz`: what was mended, and what lost |
| [replacing-files.md](replacing-files.md) | One rule for links, owners and modes |
| [whole-runs.md](whole-runs.md) | Complete results from a mesh in which some lab is always stalled, and how a run is paced |
| [python-on-rust.md](python-on-rust.md) | One reader and one client for the command and Python |
| [page-on-rust.md](page-on-rust.md) | The web page runs the readers and the run client as WebAssembly |
| [web-page.md](web-page.md) | A page that speaks of the whole run, and saves the commands' tables |
| [checks-after-0.4.md](checks-after-0.4.md) | What was checked of the redesigns after 0.4.0, and what was not |
| [page-in-everyday-use.md](page-in-everyday-use.md) | A result that outlasts a reload, and eleven other faults of the page |
| [lookups.md](lookups.md) | Counting a peptide without trusting its mass, and following new deposits |
| [public-libraries.md](public-libraries.md) | Reading dlib, elib and MassIVE-KB, and writing for other tools |
| [variants.md](variants.md) | How standard searches find a peptide with one substitution |
| [a-samples-own-evidence.md](a-samples-own-evidence.md) | Protein groups for each file, and when a negative result may be given |
| [samples-by-proteins.md](samples-by-proteins.md) | An error rate for proteins that decoys alone understate, merging runs, and asking for the budget |
| [speed-of-studies.md](speed-of-studies.md) | The search for variants and Python's tables, each several times cheaper |
| [typed-tables.md](typed-tables.md) | One list of columns for TSV, Parquet and Python |
| [identification.md](identification.md) | Decoys made from the query, and how their error was measured at 40 billion spectra |
| [unproven-order.md](unproven-order.md) | When a peak proves the order of two residues |
| [weak-matches.md](weak-matches.md) | Why weak matches were wrong more often than their q-values said |
| [judging-each-file.md](judging-each-file.md) | How a file's own decoys set the margin of a confident match |
| [relatives-and-variants.md](relatives-and-variants.md) | Decoys that match no relative, variants that no lab holds, and runs with few true matches |

| Keeping data | |
|---|---|
| [replicas-that-agree.md](replicas-that-agree.md) | No entry depends on an erased name, and replicas compare their states |
| [directory.md](directory.md) | Raft with disks that may go back |
| [deposit-log.md](deposit-log.md) | Every peak, checksummed and compressed |
| [index-damage.md](index-damage.md) | Searching a checked copy in memory, and what a scrub cannot promise |
| [outgrown-index.md](outgrown-index.md) | Searching an index that has no room in memory |
| [lab-memory.md](lab-memory.md) | What a lab does before its memory is full, and then |
| [witnesses-for-restarts.md](witnesses-for-restarts.md) | How two replicas of three go on after a crash or a shutdown |
| [quick-deposits.md](quick-deposits.md) | How a large file is parsed once, and small ones overlap |
| [first-read.md](first-read.md) | How a lab that restarts reads the directory in one call |
| [restarts.md](restarts.md) | How a large lab without room on its disk is back in seconds |
| [lab-replicas.md](lab-replicas.md) | A lab of several nodes |
| [lab-state-machine.md](lab-state-machine.md) | A lab's decisions in one machine, and what its simulation found |
| [directory-backups.md](directory-backups.md) | A directory that went back, and labs that remember |
| [keepers.md](keepers.md) | Whom a restored directory waits for |
| [level-of-a-new-mesh.md](level-of-a-new-mesh.md) | How a new mesh gets the newest level, and an old one does not |
| [labs-that-go-back.md](labs-that-go-back.md) | Whom a lab waits for after a restore, and who keeps what it has lost |
| [two-histories.md](two-histories.md) | Whose record keeps a number that was given twice, and when an operator must say |
| [one-reading-for-a-number.md](one-reading-for-a-number.md) | How nodes tell two readings of a run apart, although these have one digest |
| [pin-hash.md](pin-hash.md) | A hash in every pin, and a simulation that runs the code of real gateways |
| [read-beside-search.md](read-beside-search.md) | The directory is read while the labs search, and one rule says what replies prove |
| [guessed-thresholds.md](guessed-thresholds.md) | Far labs start from guessed thresholds, which are verified and repaired |
| [whole-repairs.md](whole-repairs.md) | A repair is the whole batch, so that a lost lab costs no other |
| [patience.md](patience.md) | Labs wait for the first wave as long as the batch can afford, and what other thresholds could give |
| [withdrawal.md](withdrawal.md) | Taking a deposit back, and names that stay at the lab |
| [copies-by-their-spectra.md](copies-by-their-spectra.md) | The lab knows a renamed copy by all the spectra of its run, however the first was deposited |
| [contexts.md](contexts.md) | Where a deposit's context lives, and why a filter stays exact while a correction spreads |
| [context-versions.md](context-versions.md) | Why no earlier or failed write undoes a correction, and how a context follows a replacement |
| [hashes-before-need.md](hashes-before-need.md) | A node keeps a file until its hashes are saved, writes them early, and knows rounded and re-picked copies |
| [spectrum-hashes.md](spectrum-hashes.md) | A lab knows a run by its scans, in sorted tables that are built on demand. It replaces the samples of the entry above, and the rows of peptides and the dates of the entry below |
| [watcher-asks.md](watcher-asks.md) | One rule for `lab watch`, and what a lab can prove to be new. It replaces the fixes on the watcher's older bug pages |
| [only-a-request-numbers.md](only-a-request-numbers.md) | What becomes of a file that has no number |
| [digests-for-removals.md](digests-for-removals.md) | How a mesh knows that a number was given anew |
| [revocations.md](revocations.md) | Revocations that any node can give back, and none can make up |
| [joining.md](joining.md) | Invitations, renewal and revocation |
| [consortia.md](consortia.md) | Labs and researchers from sheets |
| [logins.md](logins.md) | Tokens from an OpenID Connect provider, with no change to the directory |
| [one-name-one-key.md](one-name-one-key.md) | Whom an invitation is for, and when an earlier key ends |
| [a-move-is-a-handover.md](a-move-is-a-handover.md) | Why a lab that moves waits until its old machine is shut out |
| [founding.md](founding.md) | Founding a mesh from one file |
| [upgrading.md](upgrading.md) | A mesh of 8bd944f, started by the new binary |
| [releasing-0.3.md](releasing-0.3.md) | The old guides against the new release, the old folders, the wheel, and what was not tried |
| [guards-for-a-change-of-nodes.md](guards-for-a-change-of-nodes.md) | Five holes that a change of a lab's nodes opened, and how each was closed without a level |
| [what-a-tip-has.md](what-a-tip-has.md) | Why a node waits for its tip, and which contexts and withdrawals that has |
| [dropping-0-4-0.md](dropping-0-4-0.md) | What went with level 16, and what stays |
| [dropping-0-3-0.md](dropping-0-3-0.md) | Ending twelve bugs by refusing an old release, and still opening its disks |
| [levels.md](levels.md) | Rolling upgrades: where the level lives, the second build for CI, sample bytes, and the folders of old releases |
| [wire-versions.md](wire-versions.md) | How two nodes agree on a version |

| A lab's speed | |
|---|---|
| [sheets.md](sheets.md) | A full-size lab in three quarters of the time |
| [records.md](records.md) | A full-size lab in half the time: a miss |
| [pacing.md](pacing.md) | The kernel's loops and prefetches, and what a weak threshold costs: a second miss |
| [second-lines.md](second-lines.md) | Columns that lie in two lines, dilated rows, and look-ups on a wrong path: a third miss |
| [families.md](families.md) | Bars, cores for popular peptides, and where the time goes when all cores search: a fourth miss |
| [dense-peak.md](dense-peak.md) | Why requests queue beside idle cores: dense labs lack CPU, and thin ones wait in Linux's run queues |
| [frames.md](frames.md) | Sorted frames, threads by waiting time, and two savings that did not pay |
| [compact-index.md](compact-index.md) | The index before that, in 158 bytes a spectrum |
| [kernel.md](kernel.md) | The fragment index that it replaced |
| [sweep.md](sweep.md) | Its rival, which wins below a million spectra |
| [scan-in-stages.md](scan-in-stages.md) | A fifth off that scan, and why a mesh hardly notices |
| [serving-costs.md](serving-costs.md) | What a lab spends outside its kernel: rewrites for deposits, parsing, waiting jobs and huge pages |
| [recent-layers.md](recent-layers.md) | Merging by a budget of time, so that recent deposits cost a large lab little |
| [segments.md](segments.md) | When to merge |
| [layers.md](layers.md) | Merging one range of precursors at a time, and filling a lab without a second copy |

| The mesh's speed | |
|---|---|
| [baseline.md](baseline.md) | The commit that version 0.1 was timed against |
| [proxies.md](proxies.md) | How a hospital gets out, and how a node notices a dead tunnel without a ping |
| [healing-tree.md](healing-tree.md) | How nodes find their parents, and other ones when a region is lost |
| [missing-labs.md](missing-labs.md) | How a stopped lab is told from a crashed, frozen or misconfigured one |
| [metrics.md](metrics.md) | How Prometheus watches labs that have no open port, and what that costs |
| [transport.md](transport.md) | TCP and TLS, and where the WAN simulator sits |
| [waves.md](waves.md) | One wave or two, and hits as bytes |
| [thresholds.md](thresholds.md) | What better thresholds could save; hurrying, bars and the size of a wave |
| [compact-replies.md](compact-replies.md) | Replies between aggregators as a stream of bits |
| [ticks.md](ticks.md) | The cost of waking 2,000 labs |
| [quiet-labs.md](quiet-labs.md) | Pings that find lost packets and stalls before a batch does, and ticks that follow the load, and the pace that bounds a burst at a slow lab |
| [cold-frames.md](cold-frames.md) | What a frame costs among 2,000 labs: records opened in place, and ticks of each lab's own |
| [fewer-frames.md](fewer-frames.md) | Longer ticks for waves, naps and fewer heartbeats: none carries more batches |
| [tier-costs.md](tier-costs.md) | What a batch costs the tiers, pins that a link knows, and why gateways refuse beside idle cores |
| [query-costs.md](query-costs.md) | What a query and a hit cost outside the kernel, idle cores among dense labs, and link-time optimisation |
| [stalls-and-loss.md](stalls-and-loss.md) | Telling stalled from slow, and lost packets between regions |
| [a-gateway-short-of-cpu.md](a-gateway-short-of-cpu.md) | Parsing gives way to all else, and a standing queue is refused at once |
| [deadlines-where-the-researcher-sits.md](deadlines-where-the-researcher-sits.md) | How a request is dated, what the margin follows, and why handshakes give way |
| [acceptance-without-the-directory.md](acceptance-without-the-directory.md) | How a gateway hears of an accepted loss in an outage, and what `chaos` still loses |
| [slow-paths.md](slow-paths.md) | What `chaos` loses, by kind, and hedges for paths that are slow and never silent |
| [what-failures-cost.md](what-failures-cost.md) | Starved tiers, kills and pauses on real processes, and the episodes that hold them to their goals |
| [one-controller.md](one-controller.md) | One controller for overload. It replaces the rules in admission.md, slow-labs.md and hiccups.md |
| [sharing-a-full-mesh.md](sharing-a-full-mesh.md) | People beside whole runs: a quota for heavy researchers, and three designs that lost |
| [surging-quota.md](surging-quota.md) | How a gateway finds out that a flood was only a fault, and why idle labs do not prove it |
| [quota-of-work-in-flight.md](quota-of-work-in-flight.md) | Why gateways limit the work in flight and not a rate, so that refusals end with their cause |
| [easing-a-quota.md](easing-a-quota.md) | An easing that ends refusals soon after any fault, what it costs people in a flood, and why refusing gateways leave cores idle |
| [congested-lines.md](congested-lines.md) | A region on a thin line is shed as a slow lab is |
| [fewer-rules.md](fewer-rules.md) | The rules of overload on twenty seeds, and a starved machine |
| [admission.md](admission.md) | Refusing early and fairly |
| [one-client.md](one-client.md) | Keeping one client from stopping the others |
| [slow-labs.md](slow-labs.md) | Shedding by priority, and when a gateway still refuses |
| [hiccups.md](hiccups.md) | Why a short pause cost many seconds |
| [needless-waves.md](needless-waves.md) | What limits 2,000 thin labs; small batches without a wave, and the bold wave, both of which lost |
| [thin-labs-regression.md](thin-labs-regression.md) | Where 2,000 thin labs lost 15% of their CPU since 0.1 |
| [many-machines.md](many-machines.md) | A mesh is as good as its slowest machine |
| [real-network.md](real-network.md) | Why a mesh on really delayed packets did far worse than on the simulator, and why nodes restart BBR |
| [full-size-run.md](full-size-run.md) | One command for each of 256 machines, an oracle that runs afterwards, and the mass slice |
| [starved-machines.md](starved-machines.md) | Labs that share a starved machine catch up together, and the full size is predicted in virtual time |
| [directory-at-full-width.md](directory-at-full-width.md) | Why 672 keepers overloaded the directory, and kept it from restarting |
| [where-the-time-goes.md](where-the-time-goes.md) | The phases of a search and the machines' time, measured on real machines |
| [reading-requests.md](reading-requests.md) | JSON at the gateway |

| Checking | |
|---|---|
| [generator.md](generator.md) | Spectra hard enough to be worth measuring on |
| [faults.md](faults.md) | What `chaos` found, and recovery times |
| [overload.md](overload.md) | Ten failed seeds: one fault in the test, and two in the system |
| [late-answers.md](late-answers.md) | Our clients handed on late answers |
| [fuzzing.md](fuzzing.md) | Fourteen fuzz targets, and what they found |
| [audit.md](audit.md) | What an independent audit found |
| [review.md](review.md) | What an independent review found |
| [promise-check.md](promise-check.md) | Every promise, checked against what clients got while nodes failed |
| [promise-checks-limit.md](promise-checks-limit.md) | Why that check failed with no fault, and what still fails |
| [work-for-each-change.md](work-for-each-change.md) | What a deposit or a withdrawal costs a lab with a long history |
| [replacements-in-the-promise-check.md](replacements-in-the-promise-check.md) | How it came to replace deposits under faults, and what that found |
| [safety-net.md](safety-net.md) | Which probes and checks CI runs, how they share the cores, and what they caught |
| [ci-layout.md](ci-layout.md) | Where CI's time went, the one scheduler that now runs it, and the floor |
| [one-harness.md](one-harness.md) | How the audit, the promise check and the probes came to share one harness, and what stays apart |
| [checks-of-the-redesigns.md](checks-of-the-redesigns.md) | Four millions of schedules, the probes, and what the testers of the redesigns found |
| [last-checks.md](last-checks.md) | The probes, audits and simulations after the last fix of 0.2, and what they still found |
| [last-check-0.3.md](last-check-0.3.md) | The same for 0.3, with old folders, installs and planted bugs |

| Records of runs | |
|---|---|
| [results-0.3.md](results-0.3.md) | The wait and the highest rate of 0.3, beside 0.2.0; a starved machine; a lost region among 2,000 labs |
| [results-0.5.md](results-0.5.md) | The peaks and the waits of 0.5, beside 0.4.0; bars by themselves |
| [leads-after-0.3.md](leads-after-0.3.md) | The testers' leads after 0.3.0: which were bugs, which held, and which nobody has tried |
| [results-0.2.md](results-0.2.md) | The results page as it stood for 0.2 |
| [results-0.1.md](results-0.1.md) | Version 0.1 against each of its goals |
| [performance-0.1.md](performance-0.1.md) | Version 0.1 on one machine, and what each technique saves |
| [earlier-large-runs.md](earlier-large-runs.md) | The first runs at full size and on a real network, and 128 labs on 16 machines |
| [changes-0.2.md](changes-0.2.md) | Every change of release 0.2.0, and the versions of its formats |
| [changes-0.3.md](changes-0.3.md) | The same for release 0.3.0 |
| [figures-before-0.5.md](figures-before-0.5.md) | The comparisons of earlier releases that the evaluation used to have |
| [changes-0.4.md](changes-0.4.md) | The same for release 0.4.0 |
| [overload-runs-0.2.md](overload-runs-0.2.md) | Meshes beyond their limit and with slow nodes, before 0.2.0 |
| [scale.md](scale.md) | Runs on up to 128 machines, with their commands |
| [comparison.md](comparison.md) | Version 0.1 beside matchms and Flash entropy search |

## Open bottlenecks

In the order in which we would take them on.

1. **A query at a large lab.** Thirty-two labs of 6 million carry 1.31 times the rate of 0.2.0, and we need twice ([results-0.3.md](results-0.3.md)). Labs take three quarters of the CPU there ([query-costs.md](query-costs.md)).
   The kernel is bound by its instructions ([pacing.md](pacing.md), [second-lines.md](second-lines.md)), and few labs give weak thresholds ([patience.md](patience.md)).
2. **Gateways that refuse left a quarter of the cores idle** ([easing-a-quota.md](easing-a-quota.md)). That has not been measured on a large mesh since they [limit the work in flight](quota-of-work-in-flight.md).
3. **The tail.** At 2,000 labs the 99th percentile is close to the gateway's cut-off, and on a real network a full batch's upload and answer
   take another round trip or two ([real-network.md](real-network.md)). The second is nearly spent: a first wave, a far round trip, a tick and a stall's verdict
   ([many-machines.md](many-machines.md), [stalls-and-loss.md](stalls-and-loss.md)).
4. **Cold frames.** Among 2,000 thin labs, labs cost twice their floor and leaves four times ([cold-frames.md](cold-frames.md)). Among 200, the highest rate is only 1.1 to 1.2 times that of 0.2.0.
5. **The width of the tiers has a fixed price,** about 25 cores for 256 leaves and 128 regionals, whatever the load ([full-size-run.md](full-size-run.md)).

The breaches of promises that are still open are in [bugs/](bugs).

[The closing checks of 0.5.0](closing-checks-0.5.md) has the last runs, and [those of 0.4.0](closing-checks-0.4.md) the ones before.
