"""FILE-8, FILE-10: only matches within `--max-q` are deposited, and a value that is not understood is an error.

A table has `-log10(q-value)`, with 4.0 for its three good matches and 0.0 for the two whose q-value is 1. Only those two are published, with no warning.
With `control`, the column has the q-values themselves."""
import sys

from checks.harness.scene import staged
from checks.harness.spectra import mgf, peptide_number

name, good, bad = ("q-value", 0.0001, 1.0) if "control" in sys.argv else ("-log10(q-value)", 4.0, 0.0)
with staged("--labs", 1) as mesh:
    (run := mesh.folder / "run.mgf").write_text("".join(mgf(peptide_number(scan), SCANS=scan) for scan in range(1, 6)))
    rows = "".join(f"{scan},{peptide_number(scan)},{good if scan <= 3 else bad}\n" for scan in range(1, 6))
    (table := mesh.folder / "psms.csv").write_text(f"scan,peptide,{name}\n{rows}")
    done = mesh.run("deposit", run, "--identifications", table, "--lab", "lab-0000")
    print(done.stdout, done.stderr)
sys.exit("with 2 spectra" in done.stdout)
