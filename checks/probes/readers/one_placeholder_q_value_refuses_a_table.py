"""FILE-8: the first-rank targets within `--max-q` are deposited. A table has true q-values, and 512 or Inf in a row that has none.
Since the fix of L23 it is refused, also with `--skip-invalid` and with the `--column` that the error advises. With `control`, that row has 1."""
import sys

from checks.harness.scene import staged
from checks.harness.spectra import mgf, peptide_number

refused = 0
with staged("--labs", 1) as mesh:
    (run := mesh.folder / "run.mgf").write_text("".join(mgf(peptide_number(scan), SCANS=scan) for scan in range(1, 21)))
    for last in ["1"] if "control" in sys.argv else ["512", "Inf"]:
        rows = "".join(f"{scan}\t{peptide_number(scan)}\t{scan / 4000 if scan < 20 else last}\n" for scan in range(1, 21))
        (table := mesh.folder / "matches.tsv").write_text("scan\tSequence\tQ-value\n" + rows)
        done = mesh.run("deposit", run, "--identifications", table, "--column", "q_value=Q-value", "--skip-invalid", "--lab", "lab-0000")
        print(done.returncode, done.stdout, done.stderr)
        refused += done.returncode != 0
sys.exit(refused > 0)
