# Typed tables

Two of Python's tables could not be read back as one, because a column without any text had no type. The commands' tables were only text.

- **One list of columns serves every format.** Each column has a kind, and a `Sheet` takes the cells: TSV, Parquet or Python. TSV leaves out `background` and `spec_id` where a run has no use for them, as it did. The others always have them.
- **`identify` writes Parquet only on request.** Its folder has a dozen files already.
- **Python's texts use pandas' own `str` type,** whose gap is NaN. With `string`, a comparison with a gap is neither true nor false, which programs of 0.4.0 would not expect.
- **Lists failed.** With Arrow's list type, pandas 3 wrote the variants' `explanations` and could not read its own file. Without it, an empty table has no type. So they are texts, as in `variants.tsv`.
- **psm_utils gets a table of its own.** It takes the PIN's `FileName` for a feature, and its `SpecId` for the spectrum's id, and mokapot and `deposit` need both as they are. A decoy's shift is written as a labile modification, which has a mass and no site.
