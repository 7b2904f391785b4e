# A page that does not mislead

The page was built for looking at spectra one by one, and was then used on whole runs. [F770](bugs/F770-page-passes-a-part-for-the-whole.md) lists what it got wrong.

## Which command is the page?

It was half of each. It searched with the isotope errors of `identify`, and saved one row for every spectrum, with the hit of most evidence even where that was no match.
That table was neither command's, and 1,064 of 2,000 rows differed from the first hits of `search`.

| Option | For | Against |
|---|---|---|
| Keep 0, 1 and 2, and name the flags | The best verdicts | The ranked hits differ from a plain `search`, which is what people compare with |
| Search twice, once with each default | Both tables equal a plain command's | Half as much budget again, and a verdict about a peptide that is not among the hits on show |
| Two modes | Each is exactly one command | A choice to make before the first result, and one mode has no verdicts |
| **The defaults of `search`, both tables, and one click for the isotope errors** | One run, and each table is a command's | Until that click, a precursor that is an isotope peak is not identified |

With the 6,497 real spectra of `queries-ions-only.mgf.gz` and 12 guarded labs, all 7,684 rows agree with `search --batch-size 100` in every column but the file's path.
The page took 4.1 s, with a debug gateway on a busy machine. The download ignores the list's filter, since a filtered file is one more that looks whole and is not.

## Cut runs and cut files

A lost connection is tried again six times, as a refusal is. After that the run is *stopped*, keeps its results and can go on. Its table has a row for each spectrum that was not searched, since a file's
name does not survive being read into a data frame. A table of q-values is offered only for a finished run, because q-values of a part are other numbers.

The file is read to its end before anything is searched. Searching while reading would show the first result sooner, and would spend budget on a file that the command refuses. All peaks stay in the
tab's memory, at 16 bytes each. Only 200 items of the list are drawn until it is scrolled.

The upload counts against the deadline, and a profile spectrum has thousands of peaks. So a batch starts at 10,000 peaks, and grows while answers take under a third of the deadline.

## Wrong guesses

- The first fix of [F646](bugs/F646-page-takes-a-cut-mzml-among-others.md) refused every joined mzML. Whole joined files are read by 0.2.0, and must still be.
- With other isotope errors, another spectrum had the widest margin, and the page opened that one. It now opens the first match, which does not depend on such things.
