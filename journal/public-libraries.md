# Public libraries in, and other tools' formats out

A newcomer's first day failed at both ends: the largest public libraries were refused, and Skyline and PRIDE could not take the results.

## dlib and elib

They are SQLite databases, as blib is. So the copying, the checks for a cut and the distrust of a foreign schema are shared in `formats/sqlite/`, and each kind states only its tables and its row.
Three real files from the Galaxy-P tools' tests were deposited whole, with 111, 381 and 18,959 entries.

Our first reader parsed `PeptideModSeq` as any other notation. A test with `M[+58.005465]` then gave a carboxymethyl on the N-terminus, which has the very mass of an acetyl and an oxidation, so no check could have caught it.
The first residue's mass now goes through blib's rule for such sums.

`lab watch` does not take these files. EncyclopeDIA writes an elib beside every run, and an upgrade would have deposited all that lie in a watched folder, unasked.

## MassIVE-KB

We had no real sptxt of it. We read the published script that writes its earlier releases. That counts sites from 0, and lists one modification for the first residue and its terminus together.
So `+42.011M+15.995` comes out as an oxidation alone. The preset therefore tries the TMT label on any free N-terminus, and an acetyl, a carbamyl or a loss of ammonia only beside a modified first residue. It adds the one that the precursor proves within 0.05 Da, and else the entry is faulty as before.

`--fixed-modification TMT6plex@N-term` was the other way. It fails because the library mixes labelled and unlabelled entries. Guessing the library from its layout was not tried: `TMT` is a real Unimod name, 5 Da lighter. Without the preset, the error names it.
The preset does not count among a deposit's sources, since it says how to read the file and not what to take from it.

## A public lab

`lab.public` stands for `trust_everyone` and an unlimited `peaks_shown_per_hour`. A policy command still overrules it.

## mzIdentML and SSL

pyteomics and psm_utils read all 283 matches of a real run back, and so does our own `deposit --identifications`. Both took our first file, which the schema of 1.2 refused for lacking `FileFormat`. So a reader's consent proves little.
The schema wants at least one result, so a run with nothing identified has no such file. We could not run Skyline: the SSL is read back only as a table.

## Tried by somebody who did not write it

The preset saved a hidden carbamyl as an acetyl ([F1020](bugs/F1020-hidden-carbamyl-read-as-acetyl.md)). The three real libraries were saved with as many entries as SQLite counts, and a cut or partly zeroed dlib was refused.
`results.mzid` met the schema with markup and control characters in titles, and with markup in the file's name. A public lab in a guarded mesh answered a search of 3 m/z.
