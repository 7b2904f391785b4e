# RE5: The table of `seen` says that no lab has seen an ion trap's scan, and only a warning corrects it

It is open. Found while TR7 was fixed.

## How it shows

Without `--fragment-da 0.5`, the table has "no covered lab has seen it" under a scan of which a lab holds repeats. A warning counts such scans. From the code, Python has no warning for a dictionary of pyteomics whose analyser is named only in its file's head, nor for its DIA window.

## Cause

A `Batch` does not carry a spectrum's `Acquisition` to the table. A dictionary has only a reference to its instrument, and the package does not read its window.

## Proposed fix

Carry it, and give such a scan a line of its own, as a sparse one has.

## Tests

[`table_says_nobody_saw_an_ion_traps_scan`](../../checks/probes/clients/table_says_nobody_saw_an_ion_traps_scan.py) is expected to fail.
