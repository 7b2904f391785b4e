# P38: `admin invite` overwrote another lab's invitation

An independent tester of the operator's tools found it. Release 0.3.0 has it.

## How it shows

Two labs are invited with `--node node-1`, and the files are sent afterwards. The first lab joins under the name of the second, and its deposits are answered as that one's.

## Cause

The usual file is named after the node alone, and was replaced whatever it held.

## Fix

Without `--out`, the command refuses if that file is another lab's invitation, and can still be used. A first version refused for used ones too, and so broke the probe of H4. Choosing another name by itself would have had a script send the wrong file. Such a script must now delete each file, or give `--out`.

## Tests

The probe `invite_overwrites_another_labs_invitation`.
