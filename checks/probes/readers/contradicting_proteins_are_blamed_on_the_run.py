"""FILE-8: an error says where its cause is. Line 21 of a table has the protein P1 and the name DECOY_Q7. The error gives only a line of the MGF.
With `control`, the columns agree."""
import sys

from checks.harness.scene import staged
from checks.harness.spectra import mgf, peptide_number

NAME = "Gag" if "control" in sys.argv else "DECOY_Q7"
with staged("--labs", 1) as mesh:
    (run := mesh.folder / "run.mgf").write_text("".join(mgf(peptide_number(scan), SCANS=scan) for scan in range(1, 21)))
    rows = "".join(f"{scan}\t{peptide_number(scan)}\t0.001\tP1\t{NAME if scan == 20 else 'Gag'}\n" for scan in range(1, 21))
    (table := mesh.folder / "run.tsv").write_text("scan\tpeptide\tq-value\tprotein\tprotein name\n" + rows)
    done = mesh.run("deposit", run, "--identifications", table, "--lab", "lab-0000")
    print(done.stdout, done.stderr)
sys.exit(done.returncode != 0 and "line 21" not in done.stderr)
