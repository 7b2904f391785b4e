"""FILE-8, FILE-10: first-ranked targets within --max-q are deposited. A table numbers its rows in a column `Num`, a name that the guide gives no role.
It is taken for Comet's rank, so one of 20 matches is saved, with exit 0 and no warning. With `control`, the column is called `No`."""
import contextlib
import json
import sys
from pathlib import Path

from checks.harness.scene import staged
from checks.harness.spectra import mgf, peptide_number
from checks.harness.verdict import need

with staged("--labs", 1) as mesh, contextlib.chdir(mesh.folder):
    Path("run.mgf").write_text("".join(mgf(peptide_number(n), SCANS=100 + n) for n in range(1, 21)))
    rows = "".join(f"{n},{100 + n},{peptide_number(n)},0.001\n" for n in range(1, 21))
    Path("run.csv").write_text(f"{'No' if 'control' in sys.argv else 'Num'},scan,peptide,q-value\n{rows}")
    done = mesh.run("deposit", "run.mgf", "--identifications", "run.csv", "--lab", "lab-0000", "--json")
    print(done.stdout, done.stderr)
    need("it is saved, or refused for that column", done.returncode == 0 or "Num" in done.stderr)
sys.exit(done.returncode == 0 and json.loads(done.stdout.splitlines()[-1])["spectra"] != 20)
