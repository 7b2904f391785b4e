# J33: A run gets its namesake's context although the folders contradict it

An independent tester of the readers' fixes found it. It is a gap in [the fix of L18](L18-sdrf-merges-runs-of-two-folders.md).

## How it shows

A sheet has `controls/raw/A1.raw`, which is anonymized, and `patients/mgf/A1.mgf`. The file `controls/mgf/A1.mgf` is published with the patient's disease.

## Cause

`Sdrf::context_of` counts only the last folders that two paths share, and a lone candidate wins with none shared.

## Fix

All folders count. Among namesakes with different rows, the file's path must have every folder that sets its row apart, and none that sets the other apart.
A lone row is refused too, if the path lacks one of its folders and has one that the sheet gives to other runs.

## Tests

`folders_that_contradict_a_row_keep_it_from_a_file`, and the probe `sdrf_takes_a_namesake_by_its_last_folder`.

## Cost

More files are refused if their folders differ from the sheet's. A sheet with only their own rows helps.
