# The changes of 0.3

[The changelog](../CHANGELOG.md) has those that users must know, and every step of the upgrade. This is the longer list of formats and changes, as we wrote it while we worked.

## Formats and protocols

- One version now covers all messages between nodes. It is 15, and earlier ones are refused.
- **Later releases are [upgraded one node at a time](../docs/guide/upgrading.md).** A node can go back until `admin raise-level`, and labs may lag by a year. `status` shows who runs what, and every node has the metric `spectramesh_level`.
- A gateway opens its port only once it can answer, or 2 s after its start. It used to refuse its first batches.
- A lab can be missing as `outdated`, if its release is too old for an option of the search. No option of this release causes that.
- A lab's index has a new format. The lab builds it again from its log at the first start, and is not covered meanwhile.
- The state file of `lab watch` has version 5. Versions 1 to 4 are converted.
- The readers have revision 3. The directory's files have format 10, and a lab's new log files format 3, which add the revision and a digest of the entries to each deposit. Older ones are read as they are.

## Changes

- `admin found` founds a mesh from one description of its machines, with five replicas. `admin add-researchers` adds thousands from a sheet, and `admin log` lists what the administrator did.
- The new units let any role listen on port 443, load BBR, and show a node that cannot start in `systemctl --failed`. Install them again to get that. `scripts/build-wheels` builds for RHEL 8 and later.
- `join --token-file` keeps the curators' token from being overwritten. `--ca` adds to the system's authorities. An `admin` command that root runs no longer stops all joins, and certificates stay within Apple's 825 days.
- The web page searches for [variants](../docs/guide/variants.md) too.
- A lab can join from behind an HTTP proxy. It notices within seconds when a proxy or tunnel has lost its connections, says so at `/healthz`, and dials again.
- `status --lab NAME` and `lab doctor` say [why a lab is missing](../docs/guide/watching.md), since when, and what to do. A lab warns when its disk has under 1 GB free.
- A lab's node now refills from its peer also over a link that carries under 90 KB a second.
- `admin metrics` lets Prometheus watch every lab without an open port. `deploy/monitoring` has its configuration, alerts and a Grafana dashboard.
  Gateways export the histogram `spectramesh_search_seconds`, and [partial answers and refusals by reason](../docs/reference/metrics.md).
- People who send a little are served beside whole runs that fill the mesh. The runs share what is left equally, and get 429 for the rest.
- A look-up of thousands of sequences is answered in part, and not refused, when some labs are late. A lab that is late in one region is asked at its nodes in another.
  Labs that are busy with long deadlines are less often called `stalled`.
- A region on a thin line costs only its own coverage. It is `overloaded` in the batches that its line cannot carry, and nobody waits for it.
- A leaf whose `tick_ms` is 56 or more gives each lab ticks of its own, which follow the load. That suits a leaf with many small labs.
- `bench mesh --starve` takes the CPU of one machine after another away in spells.
- `deposit` reads dlib and elib, and MassIVE-KB's sptxt with `--preset massive-kb`. `lab.public` opens a lab to any search and to mirror plots. `identify` also writes mzIdentML and Skyline's SSL. See [A first day with real data](../docs/guide/first-day.md).
- A lab of 20 million spectra searches in about a fifth less time, and its index takes 186 bytes a spectrum and not 174.
- Small labs search more quickly, and a large lab's recent deposits cost its searches less. For that it rewrites its index more often, with up to 2.5% of a core.
- With the new setting `shared_memory_dir`, a lab that has `index_in_memory` restarts without a rebuild. An ordinary `/dev/shm` will do.
- A release builds in a third of the time.
- Answers come sooner, because a gateway reads the directory while the labs search, and starts far labs from guessed thresholds unless the labs are busy (`guess_thresholds`). A lab that has just stalled holds answers up for less long. A gateway that cannot read it no longer calls a lab `behind` for a count in `as_of` that the lab has.
- A lab knows its limit of memory, also a container's. It warns at 70%, [refuses a deposit that would not fit](../docs/guide/sizing.md#when-the-memory-is-full), and goes on answering.
- `identify --variants --fasta FILE` finds [peptides that differ from a library's](../docs/guide/variants.md) by one substitution or modification.
- **[The tree heals](../docs/guide/tree.md).** A lab that loses both its leaves is covered again within 15 s, through another region if need be. Adding, moving or draining a node or a region (`admin drain`) needs no edit of any other node, and labs spread over new leaves.
  Existing files work as they are. `admin invite --region` places a lab, and `bench mesh --kill-region` measures the loss of a region.
- **A deposit can have a [context](../docs/guide/context.md):** its organism, tissue, disease, country, month, origin and more. Give it with flags or `--sdrf`, and correct it with the new `lab context`.
  Hits and look-ups show it, and `--where organism=human` uses only the matching deposits. Python and the web page do both. The tables of `search`, `identify` and `lookup --fasta` have new columns at their ends.
- The tables of Proteome Discoverer and PEAKS are read, and so are tables with commas or semicolons, as spreadsheets and R save them. A spectrum's further matches no longer get a table refused.
- `lookup --fasta` shows which labs hold which parts of some proteins, as a table and a picture, and marks the peptides that a background has too. `follow --fasta` reports new ones. Python and the web page can look proteins up too.
- A look-up of a bare sequence also lists its modified forms, with I and L alike. `POST /v1/peptides` and Python's `lookup_sequences` take thousands of sequences at once.
- Guarded labs also accept `precursor_ppm` 5 or 10, `fragment_da` 0.05 and `fragment_ppm` 20. [The privacy page](../docs/reference/privacy.md) says what these and the new look-ups reveal.
- The web page searches all spectra of a file, shows the coverage of the whole run, and can go on after the network has failed or after a reload. It uses the command's readers and client, so it also takes mzXML and uploads much less. The browser must allow WebAssembly. It says so when no lab answered, and refuses a file that is cut off. Tables that you downloaded from 0.2.0 may lack spectra without a sign of it.
- `search` and `identify` adapt their batches to your line and to the mesh, and send only the peaks that are scored. Whole runs are several times as quick, and no longer fail on a slow uplink or behind a proxy that limits bodies.
- The Python package uses the command's reader and client, and is several times as quick as before. It also reads mzXML, and asks busy labs again.
- Gateways take and give gzip.
- Small batches need less bandwidth between regions. Among 2,000 labs, a gateway sends under a third of the bytes for a batch of 10.
- `identify` needs less memory for a long run. Large deposits and look-ups of many proteins are quicker.
- Every node exports `spectramesh_build_info`, with its release and its wire versions.
- A replica of the directory stops with an error at a record that a later release wrote. It took that for damage, and dropped it.
- If a restored directory and a lab give one number to different files, and nothing shows which is right, the lab is `damaged` until its operator runs the new `spectramesh lab settle`. Either side could silently displace a deposit with a receipt.
- Each request names a hash of the lab's deposits, so a gateway with a view from before a restore can no longer take new deposits for old ones.
- `lab deposits` names all that must be restored after a lost disk, even if the node died during a deposit.
- A replica of the directory that has just started tells its status only to administrators, since it may have missed a revocation.
- A lab that has left stays away after its `data_dir` is emptied and the directory is restored.
- `up` finishes a filling that an earlier release began, and no longer gives up on a lab that is still recording its generated deposits.
  It no longer removes file names from logs that release 0.1 wrote. If you come straight from 0.1, delete `nodes/*/node.log` yourself.
- `identify` has new decoys, which no longer match the same peptide of a related species. Such a species in the sample could cost a run all its identifications. `follow` searches everything once more, and prints no match twice.
- Do not go by `confident` in a run with few true matches, as the guide used to advise. `identify` now estimates the error of those matches, as `confident_q_value`.
- mzTab gives modifications by accession, formula or mass, and lists them in its metadata.
- `admin researchers` lists the researchers and their groups. `admin add-researcher --expires DAYS` gives a token that ends by itself.
- A lab's node whose disk hangs while it saves a peer's withdrawal says so at `/healthz` and in `status`.
- `deposit` takes the TSV libraries of DIA-NN, Spectronaut and EasyPQP.
- Joined mzML files are each read by themselves, in Python too. Text after the end of an XML file is an error, and so is an XML file that was joined to an MGF.
- `status` calls a lab well only if every gateway covers it, and says which gateways lack it and why. `--json` has that as `missing_at`. It used to exit with 0 while answers lacked labs.
