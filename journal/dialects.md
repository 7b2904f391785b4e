# Tables of identifications: declare, and verify

## The problem

Of 46 bugs in tables, 32 were caused or left by an earlier fix. One reader guessed, for every table, what each column and each list of modifications meant. Further rules guessed from precursors alone
whether a table was another run's. Each fix of a guess broke a neighbour. Nothing ever looked at the peaks, or at the mass that the engine itself had calculated.

An entry also kept the instrument's precursor. We deposited the federation's 1,027 labelled queries with their table, and searched each at its peptide's true m/z, with the default settings.
Release 0.2.0 missed 238 of them, without a word. An earlier count, by another script, had 243. Now 3 are missed, and the deposit names those 3.

## The design

- `identifications/dialects.rs` declares each engine: a few columns that it is known by, its columns by role, and its notation (`peptide/engines.rs`). Any role that it does not declare goes by our own names,
  so a curator can add a `q-value` or a `run` to an engine's table. `--column` overrides both.
- `identifications/checks.rs` holds a match against its engine's mass and its spectrum's ions (`peptide/ions.rs`), whatever format it came from. One vote over all matches replaces `foreign.rs` and `merged_scans.rs`.
- A cell of modifications that is not read is not searched for words. Its row must prove that nothing is missing, by the calculated mass or by a precursor within 0.5 Da.
- An entry gets the m/z of its peptide. If a modification is known only as `+123` or by an unknown name, the engine's mass or the measured one is better, and is used.

## The check of ions

`formats/tests/formats/real_matches.rs` prints these figures. The true matches are 5,191 labelled spectra of 16 public sets. The wrong ones are their 3,688 unmodified peptides, shuffled but for the last residue.
Those share more ions with the truth than another run's peptides do.

| Step | True ones left out | Shuffled ones kept |
|---|---|---|
| Four ions. The tolerance is 0.5 Da if 0.02 Da would lose over 1% of the clear matches. A deamidated rival also counts | 63 (1.2%) | 715 (19%) |
| The tolerance is 0.02 Da if that finds nine tenths of the lead over reversed peptides | 64 (1.2%) | 264 (7.2%) |
| Without the deamidated rival (chosen) | 8 (0.15%) | 264 (7.2%) |

The first rule for the tolerance was wrong: foreign rows pass at 0.5 Da and fail at 0.02 Da, so they pushed a run to the wide tolerance just when the narrow one was needed. A sum of leads is not moved by them.
In the ion trap's set, at 0.5 Da, a third of the shuffled peptides still pass. No table of ten consecutive true matches was refused, and every table of only shuffled peptides was.

**The deamidated rival lost.** It is in the commit "Read each engine's table by its dialect, and check its matches". It left out a match if the precursor was about 1 Da too heavy, and a form with one deamidated
N, Q or R explained two more peaks at 0.008 Da. It caught 77 of 101 deamidations that we had removed from true labels. It also left out 56 labelled matches, and we first took those for false alarms.
All but one have the motif NG, which deamidates most readily, so the labels are probably wrong: their engines took the deamidation for an isotope peak. We still removed the rule.
It overrules the engine on a question that the table answers clearly, it broke our limit of 1%, and the reader's own losses of a deamidation are all caught by the masses. [A stricter rival came back later](bugs/R19-ions-show-another-form.md).

## Real tables

We read about 260 public files from the tests of Crux, mzLib, mzcore, mokapot, psm_utils, pyteomics, MSstatsConvert and Galaxy-P, and held each peptide against its row's own masses. Most come without spectra.

- MaxQuant's `Mass` can lack the isobaric labels, and an older Crux's lacks the fixed cysteine. So the calculated mass may lack any of the fixed modifications that the curator names. The precursor still checks those.
- Older Crux, Sequest and MyriMatch write average masses. The mzTab of Crux has a neutral mass in `calc_mass_to_charge`, and that of PEAKS leaves out the protons. We did not teach the reader these, since a missing proton
  weighs nearly as much as a deamidation. They get an error that names `--column calculated_mass=none`.
- A PIN's `CalcMass` is a neutral mass for Sage, an MH+ for Comet and an m/z for MS-GF+, so it is not read.
- Crux writes the rank -1 into its ids, and such results had found no spectrum. Proteome Discoverer keeps a methionine that it lists as lost. MetaMorpheus has about 30 names that Unimod lacks.

A few came with their spectra, and were deposited by both releases. Three Crux searches of an ion trap's run, at a q-value of 0.03, gave 56, 54 and 54 entries before, and 55, 53 and 54 now. MetaMorpheus's mzIdentML at 0.05 gave
59 entries and 6 faulty ones before. Now it gives 62 and 1, and 3 are left out for their ions. Comet's unfiltered first ranks of a yeast run fell from 86 to 63, and those at 0.03 from 48 to 47. We do not know whether those few were true.

## What was kept, and the size

We planned to demand exact titles in merged files, and to delete all reading of runs from titles. That would have refused tables that deposit rightly, and no flag could have helped them. So `titled_runs.rs` stays, with one rule in place of three.
The rules against times of day and SCIEX's cycles are gone, because the ions settle those cases. With `--skip-ion-check`, a title such as `HeLa_14.30.30` can again pass for scan 30, if the masses agree too.

`identifications` had 2,906 lines, and has 2,901. That flatters the change: the notations and the ions are 249 new lines in `peptide`, which lost about 70, and the reader of rows is `sheet.rs`, which the libraries share.
So the whole is larger than it was, and reads more.

## Tried by somebody who did not write it

We deposited 182 small made-up tables with both releases, and searched each peptide at its own m/z. They had other two-letter codes, other spellings of five engines, other marks for decoys, titles, isotopes, and runs that mix two analysers.
That showed F830 to F833, and reading the code showed F834. These remain:

- R's row names are not seen if they are words, if the first row ends in a blank, or if an unquoted header ends in `proteins`. Such tables are refused for a cell in the wrong column. If that cell should be a number or a mark, the error now advises `row.names = FALSE`.
- A last line without a line break is refused, as in 0.2.0.

## What that trial left, and we mended (F835, F880 to F882)

- **Observed shifts.** A row whose `Observed Modifications` names a shift must have its precursor's mass within 0.02 Da. The 0.5 Da of other unread cells would let a lysine pass for a glutamine. We do not place the shift, since the table gives no sure site.
- **`K[170]`.** We refuse it if FragPipe's calculated mass is over 0.02 Da off. Other engines keep 0.05 Da, because their users may have typed 80.0 for a phosphate.
- **`T`.** The column's name decides. Under `is_decoy` it answers a question, and under `target/decoy` it is an initial. A column called `decoy` in which every row is `T` for target thus gives only decoys, which the deposit reports.
- **`T|D`** with one peptide is a target, as in 0.2.0. A peptide that a target protein has is a target in all our other readers too. With several peptides it is a tie against a decoy, and stays a decoy.
- **A lone quote** is text if the table has tabs and an unquoted header, and the line is as wide as the header. A narrower line still goes on, as a spreadsheet's cell of two lines does. Libraries do not use this rule.
- **An extra cell in the first row** cannot be told from R's row names in that row. Such a table is refused at its first short or unreadable row, and the error names `--column row_names=none`.

## The last three silent misreads

- **`Delta Mass` and `massdiff` are read.** A match whose difference is no number of isotope steps is left out and listed. We did not make it faulty: in a closed search a few isotope peaks lie nearer to a deamidation by chance, and each ordinary table would then be refused.
  We thought of asking the ions instead, for every engine. That is the deamidated rival again, which lost above. A shift that is an isotope step within 20 ppm, such as a disulfide's -2.016, cannot be told from one by its mass. We still have no real table of an open search.
- **One tolerance for calculated masses,** 0.02 Da, replaces FragPipe's own. Somebody who typed 80.0 for a phosphate now gets an error that names `--column calculated_mass=none`. That is better than trimethyl saved as acetyl, and deletes a special case.
- **An intensity's decimal mark** is held against the precursor's where the fragment's m/z has none, and against the point where neither has (F780).
