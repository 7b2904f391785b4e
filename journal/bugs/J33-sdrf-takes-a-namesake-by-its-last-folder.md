# J33: A run gets its namesake's context although the folders contradict it

An independent tester of the readers' fixes found it. It is a gap in [the fix of L18](L18-sdrf-merges-runs-of-two-folders.md). It is open.

## How it shows

A sheet has `controls/raw/A1.raw`, which is anonymized, and `patients/mgf/A1.mgf`. The file `controls/mgf/A1.mgf` is published with the patient's disease.

## Cause

`Sdrf::context_of` counts only the last folders that two paths share, and a lone candidate wins with none shared.

## Tests

The probe `sdrf_takes_a_namesake_by_its_last_folder` is expected to fail, and its control to pass.
