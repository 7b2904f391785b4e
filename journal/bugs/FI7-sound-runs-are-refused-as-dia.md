# FI7: Runs that are not DIA are refused as DIA

It is open. Found in 0.5.0 by a reading of public bug reports.

## How it shows, and why

`deposit --keep-unidentified` says that their precursors "are not peptides'", and advises DIA-Umpire. No flag lets them in.

| The run | Why it counts as DIA | Right |
|---|---|---|
| DDA whose mzML has a window's bounds where the offsets belong, as Proteome Discoverer has written it (OpenMS/OpenMS, issue 4075). Our case has no filter string, which would have saved it | `mzml/mod.rs:254` adds the two up, to over 1,000 m/z | It is saved. Offsets that enclose the target are bounds |
| PRM, with windows of 1.6 m/z on its peptides' own m/z, and no stated charge | `acquisition.rs:40` takes its repeats for a cycle | It is saved, or the error says that a targeted run looks so |
| ddaPASEF from msconvert without `--combineIonMobilitySpectra` | Each precursor has some 25 spectra in a row, and `acquisition.rs:40` counts those as repeats | The error names the conversion |

The last was also seen with the precursors and windows of a real run of K562. In a real mzML of that kind, 891 of 1,065 spectra have no precursor, so the first error is "give a selected ion m/z". With `--skip-invalid`, a warning then calls 167 of the other 174 DIA.

- **Cases:** `dda-with-bounds-as-offsets`, `targeted-run-without-charges`, `ddapasef-with-a-spectrum-for-each-mobility-scan`.

Paths are below `crates/formats/src/`, unless they begin with `crates/`.

## Tests

[`sound_runs_are_refused_as_dia`](../../checks/probes/readers/sound_runs_are_refused_as_dia.py) is expected to fail.
