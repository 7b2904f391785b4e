"""FILE-8, FILE-10: the passing matches are deposited, and whatever is left out is listed.

A table of two runs names each only in its first row, as a spreadsheet saves merged cells. Of the run's five passing matches, one is saved. The other four
are neither listed nor counted. It passes if all are saved, or if the curator is told. With `control`, every row names its run."""
import json
import sys

from checks.harness.scene import staged
from checks.harness.spectra import mgf, peptide_number

with staged("--labs", 1) as mesh:
    (run := mesh.folder / "run0.mgf").write_text("".join(mgf(peptide_number(scan), SCANS=scan) for scan in range(1, 6)))
    rows = [(f"run{nth}" if scan == 1 or "control" in sys.argv else "", scan, peptide_number(10 * nth + scan)) for nth in (0, 1) for scan in range(1, 6)]
    (table := mesh.folder / "psms.csv").write_text("run,scan,peptide,q-value\n" + "".join("{},{},{},0.001\n".format(*row) for row in rows))
    done = mesh.run("deposit", run, "--identifications", table, "--lab", "lab-0000", "--json")
    print(done.stdout, done.stderr)
    receipt = json.loads(done.stdout.splitlines()[-1])
sys.exit(done.returncode == 0 and receipt["spectra"] < 5 and not receipt.get("warnings"))
