""""Parquet is read as the same table would be in text."

Two sound tables. DuckDB has written one with a column of durations, which no reader needs. pandas has written the other with consecutive scans as its index,
which it keeps in the file's metadata alone. `inspect` must read both. With `control` the same tables are TSV.
DuckDB wrote its two files by `COPY (SELECT *, to_seconds(scan) AS elapsed FROM rows) TO FILE`."""
import sys
import tempfile
from pathlib import Path

import pandas

from checks.harness.launcher import run
from checks.harness.machine import ROOT
from checks.harness.spectra import peptide_number
from checks.harness.verdict import unstaged

sys.excepthook = lambda *error: unstaged(repr(error[1]))
ENDING = "tsv" if "control" in sys.argv else "parquet"
with tempfile.TemporaryDirectory() as scratch:
    rows = pandas.DataFrame({"scan": range(1, 21), "peptide": [peptide_number(it) for it in range(20)], "q_value": 0.001})
    durations, indexed = ROOT / f"testdata/file-cases/AS13/durations.{ENDING}", Path(scratch, f"indexed.{ENDING}")
    rows.set_index("scan").to_csv(indexed, sep="\t") if ENDING == "tsv" else rows.set_index("scan").to_parquet(indexed)
    outcomes = [run("inspect", table) for table in (durations, indexed)]
    for done in outcomes:
        print(done.returncode, [line for line in (done.stdout + done.stderr).splitlines() if line.startswith(("error", "not impl", "matches"))])
sys.exit(any(done.returncode for done in outcomes))
