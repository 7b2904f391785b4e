# F210: some ways of writing a date were still taken for a scan

Found by the reviewer of an earlier fix.

It is what the fix of [F105](F105-date-taken-for-a-scan.md) left.

## How it showed

In the third review of that fix. `deposit --identifications` put the row of scan 5 on a spectrum titled `2024.5.5 HeLa spectrum 17` or `HeLa.05.05.24 spectrum 17`, and that of scan 11 on
`24.11.11 HeLa spectrum 17`, `2024.11.11.17.19.2` or `2024.11.11.1_HeLa`. `checks/probes/readers/some_dates_are_taken_for_scans.py` shows all five.

The spectrum must fit the row's charge and mass, and be the only one that seems to have that scan. With two such titles, the command refused the row, even where one was the real scan.

## Cause

Two equal numbers between dots were read as in `run.17.17.2`, unless they had one of a few known forms of a date. So a title was taken for a scan until it was shown to be a date,
and no list of forms could be complete. `HeLa_2024_2_1` was likewise read as an id of Percolator's. The titles in a table had the same fault.

## Fix

The burden of proof is turned round, and the list of forms is gone (`identifications/numbered_names.rs`). All the titles of a file that begin with the same run are read in one way. They have scans only if

- one of the numbers has three digits or more, as no part of a date or a time has twice in a row;
- there are more than twelve different ones, which is more than a year has days with the number of their month; or
- every one is the whole convention, ends in its spectrum's charge, and could not be a month after a year.

The last two do not count if most titles of the run have two different numbers in that place. Otherwise they have none. A row that needs such a number is refused, and its error says what to do. The run and the table are each judged by themselves.

A title is free text, so one can still be made up that obeys the convention and means something else, such as a lone `HeLa.5.5.2` for the second spectrum of the 5th of May.
Nothing in such a file differs from one that a converter wrote.

## Tests

`dated_titles.rs`. Four of its tests fail without the fix.

Two tests of F105 required a guess: that a lone `a.5.5`, `a.5.5.`, `a.5.5.dta`, `a.11.11` or `a_2024.11.11.2` is a scan. These forms now stand among other titles of their run
(`the_other_titles_of_a_run_vouch_for_a_doubtful_one`). All the dates of those tests are kept, and must now also give the right error.

## Cost

- An MGF run is read three times, and not twice.
- A file with at most twelve scans of a run, all below 100, is refused if its titles lack the charge and it has no `SCANS=`.
- `identify` reads a run only once, so it judges each title alone. For a doubtful one, its PIN has the spectrum's place as `ScanNr`.

## Review

- A time of day still passed for a scan. Among the titles `HeLa_14.00.00` to `HeLa_14.59.59`, sixty have two equal numbers, which is more than twelve, so the row of scan 30 went to `HeLa_14.30.30`.
  The other 3,540 titles now speak against that (`titles_whose_numbers_mostly_differ_are_no_scans`).
- A title in doubt left its row to the spectrum at that place in the file. That is [F311](F311-place-beats-a-doubtful-scan.md), and is fixed.
- The lone `HeLa.5.5.2` breaks no promise. It is exactly the convention that the reference describes, and refusing it would refuse converters' own output.
- Seven converters' forms of a title were tried in runs of 3 to 1,999 spectra. Only runs with at most twelve scans, all below 100, were refused, with the error that says what to do:
  where the titles lack the charge, or where the run's name ends in a digit and a scan is below 13, as in `HeLa_01.5.5.2`.

The count of unequal numbers was read against times with a date before them, and with milliseconds after them. Both are still refused. Only the last three pairs of a title are counted.
