# X45: The scans that MaxQuant 2 had rejected were still saved

An independent tester of the readers' fixes found it. 0.3.0 has it too.

## How it showed

MaxQuant 2 leaves `Identified` empty where version 1 wrote `-`. With `--prefiltered`, such rows were saved (FILE-10). The table was made by hand, since no real one was at hand.

## Cause

The fix of [X31](X31-maxquants-rejected-scans-are-saved.md) rejected only `-`.

## Fix

Where the column exists, each row without `+` is one that the file rejects.

## Tests

`the_blank_by_which_maxquant_2_rejects_a_scan_is_obeyed`, and the probe `maxquant_2s_rejected_scans_are_saved`.

## Cost

A run that 0.3.0 misread so has other entries now, and needs `--replace`.
