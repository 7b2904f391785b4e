# F641: a run's own table with a few faulty matches can be refused as another run's

Found by testers of the fixes of [F565](F565-unknown-masses-vouch-for-a-foreign-table.md) and [F609](F609-one-repeated-scan-lets-a-foreign-run-pass.md), each of which caused one case.

## How it shows

Both tables were accepted with `--skip-invalid` before those fixes, and are now refused even with it:

- One faulty match, and five sound ones in which `X` stands for five different residues. The table states no precursors.
- The table of a file that merges scans 1 to 20 of one run and 12 to 31 of another, and lacks three of the spectra that both number alike.

## Cause

Unknown masses count as fitting only if they agree (`identifications/foreign.rs`), so one contradiction outweighs the five.
A file counts as merged only if half of the named scans repeat (`identifications/merged_scans.rs`), so the three rows pass for a foreign run's.

## The fix

Both rules are deleted. A table is refused only if fewer than half of its matches fit their spectra, by mass and by ions. The ions of a peptide with an unknown part can be checked too, since the precursor tells what that part weighs. See [dialects.md](../dialects.md).

## Tests

`checks/probes/readers/own_table_of_unknown_masses_is_refused.py` and `checks/probes/readers/own_table_of_a_thinly_merged_file_is_refused.py`, which fail with 0.2.0, and `a_runs_own_table_is_not_refused_for_a_few_faulty_rows`.
