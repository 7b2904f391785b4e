# The changes of 0.4

[The changelog](../CHANGELOG.md#040) has the steps. This is the longer list, with the id of each bug.

This release only fixes bugs. 0.3.0 could break each of [the four promises](../README.md#what-it-promises), so every mesh should upgrade. The ids lead to [their pages](bugs), and [the known issues](../docs/reference/known-issues.md) are those that remain.

## Upgrading from 0.3.0

Upgrade [one node at a time](../docs/guide/upgrading.md), while the mesh serves. This release adds level 16. The fixes that are marked with it hold only once you have raised the level. A new mesh begins there.

**The administrator**

1. **Copy every replica's `data_dir`,** and keep each copy. In a mesh with a lab of over 1,024 deposits, a replica of 0.3.0 could skip a withdrawal. `complete` answers could then lack a deposit, and a revoked token could work (S0). If 0.3.0 tells you to empty a replica although you restored nothing, do not.
2. Upgrade the replicas first. If `spectramesh status` then says that a state differs, [heal the directory](../docs/design/directory.md#when-the-replicas-differ).
3. Upgrade the gateways after that, or restart them again then. Upgrade the aggregators and the registrar too.
4. Run `spectramesh admin log`. It could keep a token that was typed in place of a name (O10). If it warns of tokens, replace each: a researcher's with `admin add-researcher NAME --replace`, and a curator's in the lab's `curator_token_hashes`. Then delete them from `acts.jsonl`. Deleting alone is not enough, since backups have them too.
5. Read `admin researchers` and `admin groups`. A joined sheet could give wrong names, groups and dates (R4, R15), and a removal from a misspelt group did nothing (H5). After a restore, a researcher could be left out of a blocked group (P6).
6. Run `spectramesh admin raise-level`, and then **make a new backup of the directory.** A restore from an earlier one does not wait for what other nodes remember. Let your machine reach the aggregators' ports, so that removals can get round a cut.

**Each lab**

1. Upgrade all your nodes and your command before you use `--replace` or `lab settle`. The fixes hold only then, and a node of 0.3.0 can undo a replacement.
2. Make a new backup of `log/`. It now has a mark, without which a node could publish another lab's log as its own (P3). Back up `ledger` and the keys too, or a move to a new machine loses every context (P50).
3. Run `lab doctor` and `lab deposits`. An interrupted or corrected `--replace` could leave a run searched twice (K9, S7), or bring a withdrawn run back (S1, K12). Withdraw what should not be there.
4. Read `lab context`. `--sdrf` could publish a town, a donor's number, an anonymized value, a wrong country or a wrong label (R3, R4, R7, R9), and `--replace` a value that you had emptied (H6). `--sdrf` could also give a run the values of its controls alone, lose a renamed column, call a whole library synthetic (U49, G12, G13, R35), or give a run the context of a namesake (J33, L18, L21), and a fault or a `--replace` could undo a correction (S2, S3). If you used `--sdrf`, run `lab context --sdrf FILE` again. It could lose a row, a second term or Namibia, and misread `HC` or a range of dates (U71, U76 to U78, R37). It could give a wrong TMT label, and keep `synthetic` after a correction (X38, X32). A pool could pass for healthy by its control's accession, or by one of several names in a cell (U103, U104).
5. The readers have revision 4, and `status`, `lab doctor` and `lab deposits` name the deposits of earlier ones (K28). Send at least these files again with `--replace`, which changes nothing if they are read alike. Without that flag, the command adds nothing, and says whether the file is now read otherwise.

| Files | What 0.3.0 did |
|---|---|
| Libraries whose decoys are marked only by their proteins, such as Oktoberfest's and MS2PIP's, and mzSpecLib files with decoys | It saved the decoys as targets (R1, L5) |
| Tables of Prosit or Oktoberfest | It lost modifications (R2) |
| Joined tables of matches with different columns. Deposit them one by one | It read all by the first header (R4) |
| PEAKS's tables with sulfation, TMT libraries with `--preset massive-kb`, and MSP files with fields before `Name` | It misread modifications or fields (R10, R12, R14) |
| A search without decoys that has a protein like `HXB2_Rev`, a table with `-log10(q-value)`, Crux's tables, a library whose decoys are marked `1.0` or `T`, and the pepXML of MSFragger's open search. Withdraw those that are now refused | It saved false matches (L14, L23, L10, L16, L25) |
| Comet's text table with a fixed and a variable mass at one site | It saved two modifications (L15) |
| A table of several runs with blank cells for the run, and joined mzIdentML or blib files | It dropped matches in silence (L19, L26) |
| One mass for both the N-terminus and the first residue, DIA-NN's `K(SILAC)`, or `[Acetyl (Protein N-term)]` after a residue | It gave the modification a wrong name or site (R11, R13, R16) |
| A table without calculated masses | It took a deamidation or a disulfide for an isotope peak, and `K[170]` for an acetyl (K21, K22, R19). A match whose ions show that is now left out, as are 0.8% of those in our real runs |
| A table with its proteins under `accessions` or `Protein Name`, or with one like `Decoy_receptor_3` | It saved decoys or false matches (U47, J34) |
| A table that numbers its rows under `Num`, and a run with a bias in mass | It lost matches (U50, K26) |
| An mzTab that marks decoys under `opt_ms_run[N]_`, a table or pepXML whose ranks count from 0, a PIN whose ids are titles that end in three numbers, and a library that writes `(K)PEPK(A)` | It saved decoys or second-ranked matches, lost matches, or read a modification (U70, U74, U72, U79) |
| MaxQuant's `msmsScans.txt`, and runs that `lab watch --prefiltered` found beside several tables | It saved rejected or unfiltered matches (X31, X45, X30, X40) |
| An mzTab that marks decoys by `opt_global_is_target`, and an mzIdentML whose modification is not on the residue that it names | It saved decoys, or a wrong site (U100, X43) |
| A run whose receipt said that a new deposit "keeps the entries that an earlier release read" | It saved an earlier, failed upload (S13) |
| A run that was sent with two sets of flags around a restore. First delete each node's index, in turn | Two readings could share a number (N5) |
| A blib, dlib or elib that was damaged, or still open in its writer. Withdraw it, and deposit a sound copy | It saved only a part (X1, M6) |

**Researchers** should repeat these:

- `identify` of a blank, a swab or any run with few true matches. A blank could have identified matches beside a rich run, and a quarter of a swab's confident matches could be wrong (I1, I2). Each file is now judged by itself too, so a swab loses 15 to 28% of its true matches.
- `identify --variants`. Wild types and known peptides could be confident variants (I3, I5, I6). About 8% of true variants are now left out, most of them because a known peptide fits too. A spectrum that looks shifted now costs two or three more spectra of the budget.
- `identify --fasta`. A protein could be reported on a piece that trypsin cannot cut, across a stop codon, or in place of an equal strain (I4, I7, I8).
- A search with `--after` whose earlier search had another `--where`. It skipped deposits (L4). So could one across a restore, or after a run whose variants had lacked a lab (Q1, Q2, Q3, N1, H1, U6, L12, L22).
- `identify` of a Waters run or a filtered mzML, if you built a library from `results.ssl`. That named the wrong spectra (M1, R6).
- `identify` of a merged file that has a run twice (I13), or of any run if you build on an exact sequence or a variant's site. Isomers could be identified, and 4.5% of confident variants were wrong (K17, K18, K31). About 1% of right matches and 2% of right variants are now left out.
- `identify`, if you use `results.mzid`. That could have wrong modifications, formats and proteins (M7, M9, R18, I11).
- A resumed `identify`. It could keep the matches of a deposit whose context had been corrected (L3; level 16), and pass for even although a lab had deposited since (U42).
- A run on the web page during which you changed the token or the settings. Its hits could belong to either (W1, W2).

## Other fixes

- A revoked gateway kept getting hits if its aggregators used a replica that was out of date (G2).
- The directory could lose a context or a name when it sealed or reopened a lab's older records (G3, G6).
- A lab could be covered without a deposit that had a receipt, after one bad disk and a restore of the directory (K3, K16). `lab settle` dropped such deposits in silence (K2).
- `deposit --replace=N` could withdraw another run for good (K13).
- Another user of the machine could make a lab with `shared_memory_dir` overwrite a file (M5). A crafted database could stop a lab's deposits (X7).
- A newcomer under a member's name became that member, and a replaced machine could still speak for its lab (P1, P2). A lab whose `log/` had a disk of its own took no deposit (H7).
- Filters know ISO's names of countries, take no ratio for a term, and find a name beside any accession (Q5, Q6, L17). A look-up's filter may have a semicolon (L20). FragPipe's table is accepted with a timsTOF run (R20).
- A restored directory could obey a revoked key, give a receipt for a retired deposit or a departed lab, search a retired deposit, or leave a member out of a `complete` answer (K33, O12, K35, T12, K14, K15, H9, O11, K29; level 16).
- A gateway that was cut off from the directory obeyed revoked tokens, and the commands did not say so (K32, F395). At level 16, removals reach it through its neighbours.
- After a restore, a withdrawal by number could erase another deposit (K1; level 16), and a retired file could get a new number (P5).
- A full disk could erase a deposit before its withdrawal was saved (S14). A lost disk forgot the withdrawal of a file that had no number (S10; level 16). Starting 0.2.0 on a lab's folder stripped its ledger (O4).
- `lab watch` could revive a withdrawn run, send a declined file, or double a run (U1, U2, K4, K6, K7, K8). So could a retried `--replace`, or files that had got another table's receipt (Z7, S11).
- A restored node could forget a block (K36; level 16). Mending a damaged lab could undo a correction (H14).
- After a new key, a lost disk lost a lab's contexts and names (S4, O2, P12).
- Without the directory, a look-up could lack a saved deposit (H10). A search during a correction could mix two contexts (Q4). `/v1/peaks` could deny an entry, or show another file's peaks (H8, H13).
- `identify --variants` and a resumed run on the page kept a withdrawn deposit's matches (U4, W6). `follow` could print a match that a rival rules out (U8). Python's `as_of` warns as the command does (U9), and a look-up names a missing lab (U16).
- `identify -o FOLDER` deleted another tool's `proteins.tsv`, `variants.tsv` or `results.mzid` there (G11).
- Python no longer hangs after a fork or in a pool, or ends a run for one charge (U11, U13, U20). Clients leave a gateway that reaches no lab, and dead connections (U3, U12). The page refuses two conditions without a semicolon (L24).
- Gateways stop refusing a steady load within about five seconds of a fault's end (F1240, F205, F1033). A crowd of small batches on thin links now gets some partial answers for ten seconds, and not three.
- A gateway that wakes from a suspend refuses the batches that it held (F31). Its metrics count a late refusal as a refusal (N7). Gzip with empty blocks no longer stops it for others (M2).
- A lab or gateway on a thin line could stay out for ever (G4, O13, H3), and a revoked node could keep its heir out (O1). With one replica of three down, a clean restart of another no longer stops the directory (K44). A replica whose disk hangs fails its `/healthz` (G5).
- `add-researchers` can be repeated after a restore, and undoes no revocation (O3, P35, P36). A repeated `join` could overwrite a live key (P31). Labs whose nodes had one name shared one limit (H4).
- A failed or late `--replace` could revive a retired or withdrawn run, double one, or withdraw a later reading (G9, G10, G17, G22, S15).
- A `damaged` lab could give a lost number to the wrong file, or refuse the right one (K61, H12, G8). A later disk could undo a correction (S32), and an `index/` that outlasted a restore could have another reading (G18).
- A node could answer `where` by old contexts after it was taken out of `peers`, or after it had forgotten that it lacks some (G15, P51).
- A backup of the directory whose `log` was damaged was restored in silence (P52). A restore lost the contacts of newer labs (P53; level 16).
- `lab watch` could publish a file that had been deleted, and read an unfinished SDRF (G16, G14). `deposit` gave up on slow lines (L1); let a proxy pass `GET /v1/uploads/`.
- A restore could undo a stricter policy (S30, S33, S51; level 16). A revoked machine confirmed one (P57), and so did a node whose `peers` lacked another (P26). A lost data disk gave the day's budgets back (K41).
- A small upload could take a lab past its memory or fill its disk (X8, X11), and searches could do that to a lab's or a gateway's memory (K42, X10). One researcher could shut others out of a gateway, a lab or a leaf (X3, X5, X6, X9, N8, K40).
- Guessed thresholds gave away sums of another researcher's scores (K38). A researcher's first 2,000 spectra at a gateway now get no guess, and so wait longer.
- A repeated `identify`, or *Ask the missing labs again*, could swap one lab's matches for another's, or forget a rival (U43, U44, U61). Naming another gateway erased an unfinished run (U45). `follow` forgot rivals when its file changed (U34), and Python's `as_of` forgot `fdr` (U46).
- Large look-ups succeed (U7, X4, L11). Clients leave a gateway that has no path to the labs, or that lacks a new token (U32, U14). The page keeps its result, and has plainer errors (W5, W7, W8, W9).
- These are now read: tables for Waters runs, MaxQuant's tables for TMT, MS2PIP's dlib, and MassIVE-KB's acetylated entries (R20, L7, R21, R24).
- One restart could part a lab's nodes for good, if the line between them was thin (S41).
- A node that started on an old disk while the directory was being restored could forget a block or a correction (S43, S44). A lab now gives those back before it is confirmed, which takes a large lab longer.
- `status` missed some dead nodes, lost contexts and a disk that refuses every write (O5, O6, O7, P34). Copy `alerts.yml` again. `lab doctor` follows moved replicas, and says what keeps a node from starting (O8, P42, P54).
- A node that was down while all replicas moved now asks the registrar where they are (K45, P10). `admin found` kept a key that it had written over, and did not name those to revoke (O9, P41).
- `deposit` could publish a withdrawn file again, or double a live one, with another flag or a grown table (U40, U41; level 16). Files that were converted below level 16, or by 0.3.0, are still not known so: leave those out of the command. It also saved a copy of an unconfirmed upload unasked (L32).
- A `--replace` that arrived late could withdraw a deposit that had been kept since (G21). Reviving a reading could double its run (G36), and a `complete` answer could lack both readings of a run that was being replaced (G32).
- `withdraw N --yes` of 0.3.0 is refused for a number in doubt (Q9). At such a lab that command waits up to 7 s for each list, also in `lab watch`, so upgrade it.
- A node without the directory learns from its peer that its lab is damaged (S50). `admin raise-level` returns only once a backup would know the keepers (P60).
- `/healthz` and `status` notice a `log/` that takes no writes (O22). A node that was paused while all replicas moved finds them again, and so do restored replicas (O20, O25). `admin found` issues a new key when you undo a change of address that 0.3.0 made (O23).
- `join` lost a restored key in a folder without `node.toml` (P71), and `lab deposits` could not name lost files after a new key (P72). Make a new backup after a new key. The registrar now hands on the revocation of a replaced key (P70).
- A correction that met a replacement could get 409 or 412 although it took effect (G40). It now gets 503. Two replacements of one deposit could both get receipts (G41). A failed deposit that was repeated with a grown table was doubled (U95). Correcting one run of a merged MGF advised replacing another (U114). Python misread a `(str, Enum)` member in `where` (X44).
- Our systemd unit lets a node write to `/mnt/index` (M10). Copy it again.

## What can break a program or a routine

| Change | What to do |
|---|---|
| A lab of three confirms a restarted directory with all its nodes, or with two that have kept running. A new lab needs each node to run once | Start a node that is gone for good on an empty disk |
| A lab that has lost a deposit or a removal which a gateway has seen is `damaged` | Bring that back, or run `lab settle --accept-loss`. For a lab or replicas of 0.3.0, use `admin accept-loss LAB` |
| `lab settle` gives the losing records new numbers | Send or withdraw the files that `lab deposits` then names |
| A replica fails its `/healthz` if it lags by 4 s, or if its state is in doubt | Read its message |
| `DELETE /v1/deposits/N` gets 409 if N has a live replacement | Withdraw the deposit that it names. With the command of 0.3.0, name the replacement first (Z5) |
| `--replace=N` needs shared spectra, or a lost deposit of the same name. A bare `--replace` may ask which deposit you mean | Answer with `--replace=N`, `--beside N` or `--new`. For another run, withdraw N first |
| A withdrawn deposit is not brought back while its replacement is searched (Z8) | Withdraw the replacement first |
| `deposit` of a library refuses `--max-q`, `--column` and `--protein-separator`, which it used to ignore (L6) | Filter the file first, and leave them out |
| Joined files with different columns or formats are refused. So are damaged or unfinished databases, and entries whose columns disagree | Do what the message says |
| An SDRF's place that does not clearly name one country gives none. `lab context --sdrf` removes a field whose column has no value | Write `Kenya: Kisumu`, and not `KE: Kisumu`. Give a flag such as `--country` again with each correction |
| `admin invite` under the name of a lab that is a member or invited needs a reason | Pass `--add-node` for a further node, and `--replace` for a new machine or key. Name the node with `--node`, and give `join` a `--peer` for each other node |
| Using an invitation revokes the key that it replaces | Restart that node at once |
| `revoke-certificate NAME` refuses a name that another lab's invitation has too (P9) | Give the invitation's file |
| `log/` holds the empty file `belongs-to-LAB` | List only `*.deposit` |
| `admin remove-from-group` fails for an unknown group, and no new name may look like a token | Correct the name |
| `identify` refuses a run that is given twice (I9) | Give one of the two files |
| `identify` refuses `--after` or `--as-of` with the `summary.json` of its own output (L2). `search` does not overwrite the file of `--as-of`, or that of `--after` with `--require-complete` | Name a copy, or another `-o` |
| Whether a match is confident depends on its whole file. `results.mztab` leaves out groups with no identified peptide | With `POST /v1/identify`, read `confident` from `POST /v1/q-values` |
| `follow` prints at the end of a round, and a second one on the same state exits with 1 (L8) | Run one at a time |
| A command that revokes, suspends, retires or replaces a token exits with 3 if a gateway has not confirmed it, or too few nodes have saved it. It exits with 1 if the directory restarted meanwhile (G7) | After 3 the removal stands, so let scripts accept that. Revoke a gateway that is gone for good. At level 16, the command of 0.3.0 fails instead |
| At level 16, a restarted directory serves only once half of the gateways and aggregators have spoken | Start those that `status` names, or run `admin recover --without-keepers --accept-data-loss` |
| At level 16, a number needs its digest if it was given after the lab, the directory and all gateways were down together. A restart of `up` is such a time | Withdraw, retire and correct by digest |
| `coverage.era` is longer while a lab is covered that has not confirmed a restarted directory | Treat it as text |
| A correction gets 409 if the deposit's replacement has a number. Sending a file again no longer gives back a lost context | Use `lab context` on the live deposit. Programs should send the list's `context_version` in `SpectraMesh-Context-Version` |
| A full disk needs a little room before a withdrawal frees any | Free some |
| A file that is uploaded as a form gets 415 (L13) | Use `curl --data-binary`, and withdraw the copies that forms have made |
| A gzipped body with very many blocks gets 400 | Pack it in one piece |
| A gateway on Linux that has no timer refuses (F260) | Raise `ulimit -i` |
| `add-researcher` refuses a new name that differs from a taken one only in its capitals (P40) | Choose another |
| `admin invite` does not overwrite another lab's unused invitation (P38) | Give `--out` |
| At level 16, a lab's node that lacks a saved change of policy answers nobody. Without the directory, `policy block` takes effect, but exits with 3 after 5 s | Start a peer that has the change, or run `policy accept-loss` |
| `--after` warns and searches everything if it is given a gateway's own answer, or a summary that 0.3.0 printed | Give it the file of `search -o FILE.json` |
| `follow --once` exits with 3 if a signal stops it (U18) | Run it again |
| `lookup` exits with 1 for a sequence of over 50 residues that no lab holds. `--background` and `--semi-tryptic` need `--fasta` (W4, U19) | Use `--fasta` |
| In TSV and mzTab, an `id` or `file` that a spreadsheet would take for a formula gets an apostrophe (W3, M8) | Take it off to join tables, or use JSON |
| A run starts afresh after a change of token | Finish it with one token |
| An answer that a slow link would cut gets 503, and `fits` says how many spectra to send (D5) | Our clients split the batch. In your own, send fewer or raise the deadline |
| `deposit` asks before it saves a converted or compressed copy of a run (K5, K10) | Add `--beside N` to keep both |
| A withdrawn file is refused with another table or flag too (U40, U41) | To publish it again, give `--replace=N` |
| pepXML and mzIdentML refuse a `--column` that they ignored, and an mzTab with an unknown column about decoys needs one (U73, U70) | Do what the message says, and check such deposits |
| An SDRF with a row that has values but no data file serves only `--whole-sdrf` (U71) | Fill the cell, or write `not available` |
| `lab watch --prefiltered` holds a run whose tables differ in their numbers of matches (X30) | Leave only the filtered table in the folder |
| A table whose first rank may be 0 or 1 is refused (U102) | Do what the message says |
| A listed site such as `3S(79.9663)` must have that residue. Python refuses `None` in `where`, and an `as_of` that covered no lab (X34, X37) | Correct the input |
| `join` refuses a moved folder, or another node's. With `--no-start`, it exits with 3 if a gateway has not confirmed that the old key is revoked (P71, P70) | Correct the paths. After 3 the node has joined, so stop the old machine |
| Of two replacements of one deposit, the second gets 409 | Send it again with `--replace=N`, as the message says. Programs should send `SpectraMesh-Seen: TAG/DEPOSITS/KEPT` |
| A run with identifications does not mend a `damaged` lab | Use a later disk, or accept the loss first |
| After a pause of 9 s, a node of two is missing for `where` until it hears its peer or the directory | Ask again |
| Any change of policy that may take a right away exits with 3 without the directory, or if `peers` lacks a node of the lab | It is in force, so let scripts accept that |
| A lab's only node that starts without the directory is missing from every answer until it has reached it (S31) | Wait for the directory |
| A node keeps the day's budgets, with researchers' names, in `policy.toml.budgets` | Let it write there |
| `identify -o FOLDER` refuses to overwrite another tool's file (G11) | Give it a folder of its own |
| If an MGF's `PEPMASS` and `CHARGE` disagree, the charge is unknown (R17). `--sdrf` refuses a file whose folders leave a doubt | Correct the file, or the sheet's paths |
| Files, costly searches and very large bodies have [further limits](../docs/reference/limits.md) | Do what the message says |
| `status` exits with 2 while a node in a lab's `peers` is down, and can take 8 s longer while a replica is | Revoke a node that is gone for good, and take it out of `peers` |
| `join` on an old folder refuses flags that contradict `node.toml` (P37) | Edit that file, or leave them out |
| `admin drain` exits with 3 if a gateway has no other way to its labs (P7) | Give that gateway another |
| A FASTA file with no residues, a pipe as a run, and in Python a charge that is not whole are refused (I20, I21, I23) | Correct the input |
| `psms.tsv` has a last column `spec_id` if a file repeats a title (I22). `psms.pin` leaves copies of a spectrum out | Read columns by name |
