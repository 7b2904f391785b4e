# Leads that nobody has followed up

Nine testers tried 0.5.0 and the first fixes after it. What they could repeat is among [the bugs](bugs). These are their other leads. None has a probe, and most were only read.

## Seen once or twice

- Under heavy load on full cores, healthy labs were missing from 55 answers 5 to 11 s after a cut.
- A tip that is deleted while its node runs stays absent, and a repeated receipt still gets 200.
- Once a watcher of 0.5.0 holds a run for its labels at a new node, a power cut makes it hold every new run until that one is approved.
- `deposit /dev/stdin` saves an open database short, with a warning.
- A new node is called well about a second before it has its peer's withdrawn hashes.
- `seen -o FILE --where country=Kenya,Uganda` says that none was seen, with no hint at the filter.
- `lookup 'K[Ubiquitination]'` looks up `LRGG` in silence, and a J in a FASTA file matches neither I nor L.
- A single word among a FASTA file's residues, such as "Timeout", passes for residues.

## From the code

| Part | Leads |
|---|---|
| Late requests | A late `--accept-loss` or `DELETE /v1/losses` may accept a later loss. A late `waive`, `new=true` or `policy remove` carries no condition. The watcher may send a replacement again that a keeping has called off |
| A lab's nodes | A paused node's revival may get a receipt with one copy. A dropped peer's new key may end the hold on changes. Beside replicas of 0.5.0, a handover in a lab of three waits for the operator, which the guide to upgrading omits |
| The index | Building the index of unidentified spectra again looks quadratic |
| Logins | A repeated unbinding may end a later token that was given by hand. A repeated `--sync` may exit with 0 while somebody is still not reached |
| Results | `lab watch --prefiltered` may take the raw table when the filtered one is faulty. Hits with modifications of unknown mass may weaken other labs' matches. A repeat that no lab answers overwrites good results. `psms.tsv` can name a protein for a short peptide that is not tryptic, while its row says `not_detected` |

## Not tried

- Hashes: the bounds on memory, large transfers, full disks, adoptions, and collisions of the fine hash between targeted runs.
- Gateways: a full port while answers are written, floods over TLS, and `follow` splitting its batches during deposits.
- Restores: the fixes of SU3 and W576, `lab settle` in a dispute, and `follow --sightings` across a restore.
- The fixes of AS3, AS4, JN26, OP6, OP7, OP11 and CO5, and Raft's threads under a crowd, have only their own probes.
- No new tester has tried the fixes of the bugs that begin with TG, TH, TL, TR, TS and TT.

## The independent record

One tester's own recorder made fifteen runs on 0.5.0, with about 79,600 requests, 575 faults, 8,000 deposits and 1,190 requests that were held back. It found no wrong, stale or late answer, and no lost receipt.
It did not check access, budgets, privacy, handovers, disputes, restores of both sides, upgrades, TLS, limits of memory, power cuts or large meshes.
