# X51: A PIN whose ids are titles loses its decoys from the estimate if their ids are marked

An independent tester of the last fixes of readers found it. It is open, and no fix has been tried.

- **Promise:** FILE-8. A regression of ef17be21 (U101). The file is made up: I know no tool that writes it.
- **How it shows:** titles like `HeLa_200_2_17`, decoys' ids like `decoy_HeLa_200_2_17`, and `--run HeLa`. 8523efae saves 200, which is right.
  bb07328e saves 300, of which 100 have q = 0.33. One decoy's id must end in `_1`; otherwise none is left to estimate from.
- **How often:** every run; nothing in it depends on timing.
- **Cause:** crates/formats/src/identifications/table.rs:179, `cut_with_titles` drops every held row that is no title, decoys too, before the estimate.
- **Fix:** if titles confirm any held row, the ids are no ranks, so count the held decoys too (not tried).
- **0.3.0:** not run.

## Tests

The probe `pin_with_titles_loses_its_marked_decoys` is expected to fail, and its control to pass.
