# RE3: A run with a label that has no reporter ions is `not_detected` if ten plain peptides match

It is open. Found while TR3 was fixed.

## How it shows

The labs hold only plain peptides. A dimethylated run has a virus, and some peptides that the labelling has missed. Those match, and the virus is `not_detected`. From the code, the same holds for TMT whose reporter ions are not in the MS2 scans, or are measured in an ion trap.

## Cause

A file's chemistry is read from its confident matches, which can only have forms that the labs hold. Only reporter ions show a label without a match.

## Proposed fix

Let the researcher name the label, or read it from the y1 ions of the spectra without a match.

## Tests

[`label_without_reporters_is_not_detected`](../../checks/probes/identification/label_without_reporters_is_not_detected.py) is expected to fail.
