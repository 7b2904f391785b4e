# R30, R33: A file at its listed path got a namesake's context, or was refused

Found by an independent tester of the readers' fixes. Both came from [the fix of J33](J33-sdrf-takes-a-namesake-by-its-last-folder.md), and were never released.

## How it showed

- **R30.** A sheet has `plasma/A1.mgf`, which is anonymized, and `plasma/HIV/A1.mgf`. The file `HIV/plasma/A1.mgf` got the second row's disease.
- **R33.** A sheet has `batch1/A1.mgf` and `batch1/rerun/A1.mgf`. The first file was refused.

## Cause

`Sdrf::context_of` counted shared folders in any order before it looked at the end of the path. It also wanted a folder that only the chosen row has.

## Fix

If the path ends in a row's folders, the longest such row is the only one that the file can get. It is refused if the path also has a folder that sets a namesake apart, as in R30.
We did not let the ending win outright, since J33 would come back: `controls/mgf/A1.mgf` ends as the row `mgf/A1.mgf` does, but may be of `controls/raw/A1.raw`.

## Tests

`a_path_that_ends_as_a_row_does_gets_no_other_row`, and the probes `sdrf_takes_a_namesake_by_a_folder_above` and `sdrf_refuses_a_file_at_its_listed_path`.

## Cost

A row with no folder fits every path, so it is still refused beside a namesake with other values.
