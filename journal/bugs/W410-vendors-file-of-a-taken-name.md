# W410: `lab watch --convert` skipped a vendor's file whose name was taken

Found by an independent tester of archives. No release had it.

`lab watch` enters no subfolders, so an archive goes in folder by folder. With one `--output`, `2026/QC.raw` counted as converted because `QC.mgf` had been made from `2025/QC.raw`.
It was never deposited, and `--once` said that nothing had failed and exited with 0. The same held for a file that grew or was measured again after its conversion, and for `run1.raw` beside `RUN1.raw`.
A `QC.mgf` in the folder beside another in `--output` was skipped too, or its question for `lab approve` was dropped, since questions go by the file's name.

## Fix

A conversion leaves a hidden note beside its run, with the length and the time of modification of the vendor's file. A file that differs from its name's note fails, with the steps that help.
It is not converted over the old run, since restoring that deposit needs the very file. A `.wiff` and its `.wiff2` are one run.
A file of spectra fails while the other folder has one of the same name.

## What is left

Two files of one name, one length and one second count as the same. A run that the curator converted has no note, and stands for any vendor's file of its name.

## Tests

`vendors_file_of_a_taken_name_is_skipped.py`.
