# The fifth revision of the readers

## The problem

[Two dozen misreadings](bugs/W170-files-were-misread-in-silence.md) had to end at once, and nearly every fix changes a deposit's entries. But a number never changes its entries, and a lost deposit must come back from its files.

## Restoring what an earlier release read

| Option | Why not |
|---|---|
| Depend on the released crate as a second reader | It ships 11,000 lines twice, with its stalls and its unknown compressions, and once more for each release |
| Tell curators to use the old command | A lab reads a library itself, so no command would help |
| Mark each entry that is now read otherwise, as for 0.2.0 | Marks only forbid a wrong restore. Most libraries with measured precursors could not be restored at all |
| **Order the readers, and keep each old rule behind a comparison** | About twenty comparisons stay for good |

`Readers` is now ordered. A lab tries today's, then those of 0.4.0 and 0.3.0, and takes the first whose entries have the record's digest. The command does the same for what it converts, now also for a run with its table.
Today's readers prove nothing without a digest, so no correction needs a mark any more: a deposit of 0.2.0 is proved through the rules of 0.4.0, whose marks are complete. A test holds those rules to the released list of readings.

The command used to send an earlier conversion under today's revision. The lab then took the deposit for one that is read alike, and stopped naming it. It now sends the revision that it used.

A lab could name only the deposits whose precursors are off, but it would have to read its whole log, and could still not see a wrong label. So `lab doctor` names all earlier deposits, and `inspect` tells which libraries change.

## Decisions

| Question | Chosen | Why |
|---|---|---|
| Which precursors stay? | Those within 20 ppm, and those of peptides whose mass is rounded or has `B` or `Z` | `K[+123]` gives an m/z that is worse than the file's |
| How is a small shift noticed? | By the ions, for any engine and for libraries, and by Sage's two masses | A rule by masses alone for all engines would drop every match of a search with an ion trap's precursors or with whole isolation windows |
| Are two masses on a site one modification? | Only if the sum is none or usual, or a part is unknown to Unimod | Always adding up, as for Comet, made one nameless mass of `K[GG][TMT6plex]` |
| How does `--max-q` reach a library? | The command converts it, but only if the cut changes the entries | `lab watch --prefiltered` sent libraries as they are. Converting them all would have given each another digest |
| Are profile spectra centroided? | No, they get a warning | The score is defined on a file's peaks |
| Who reads Parquet? | The commands, and never a node | The crate trusts sizes in the file, and a panic ends a node. 9,969 changes of one byte gave no panic, which proves little |
| What is an unknown compression? | Any term of an array that is newer than the reader | A list of known ones fails again with the next term. To refuse every unknown term would refuse files that put a unit there |

## Results

Of the 17 real libraries, five change. Four have 23 precursors corrected, and one loses three entries whose ions show a deamidation at NG. The search for even steps found 28 unmarked profile spectra in two of them, which we first took for false alarms.

These are seconds of CPU for reading alone, in three alternating runs of release builds on a busy machine.

| File | 0.4.0 | Now |
|---|---|---|
| MSP, 61 MB | 0.44 to 0.48 | 0.48 to 0.50 |
| MGF, 173 MB | 0.96 to 0.98 | 1.03 to 1.07 |
| The same in gzip | 1.58 to 1.64 | 1.62 to 1.67 |
| MSP of 51 MB, with a fifth of its precursors off | 0.31 to 0.32 | 0.38 to 0.43 |
| A table of 600,000 fragments, as text | 0.99 to 1.07 | 0.91 to 1.05 |
| The same as Parquet, with all its 24 columns decoded | | 5.2 to 5.7 |
| With only the eight that are read | | 2.4 to 2.6 |

No library that DIA-NN itself wrote was at hand. The Parquet files were written by pyarrow and by the crate, with DIA-NN's names of columns.

## What is left

A converted deposit that today's command refuses outright, or that was itself a replacement, was restored only by the command that made it, until [J16 was fixed](bugs/J4-readers-of-two-releases-disagree.md).
