# FI6: Queries from a DIA run get no warning if the file has no widths of windows

Found in 0.5.0 by a reading of public bug reports.

## How it shows, and why

DIA-Umpire's own SWATH example is an mzXML without `windowWideness`. `deposit --keep-unidentified` refuses such a run as DIA. But `search`, `seen`, `identify` and `inspect` say nothing, so "0 were seen" reads as absence.
`identify` advises `--fragment-da 0.5` instead.

- **Cause:** Only `unidentified.rs:67` asks `PrecursorCycle`. `reader.rs:252` does not.
- **Right:** The warning that the same run gets with widths.
- **Case:** `swath-mzxml-without-windows`.

Paths are below `crates/formats/src/`, unless they begin with `crates/`.

## Fix

`Records::query` asks `PrecursorCycle` for every spectrum without a window, so queries and deposits share the rule.

## Tests

- [`dia_queries_get_no_warning`](../../checks/probes/readers/dia_queries_get_no_warning.py)

## Cost

None.
