"""CLI-3: each passing match goes on its own spectrum. Crux's ids number the runs of a search, as target_0 and target_1, and all rows were taken for one run's.
A match of the second run then lands on the first run's spectrum of that scan, if the masses agree."""
import sys, tempfile
from pathlib import Path

from checks.harness.scene import staged
from checks.harness.spectra import mgf, peptide_number
from checks.harness.users import listed
from checks.harness.verdict import need

with staged("--labs", 2) as mesh, tempfile.TemporaryDirectory() as scratch:
    run, table, peptides = Path(scratch, "first.mgf"), Path(scratch, "percolator.target.psms.txt"), [peptide_number(number) for number in range(3)]
    run.write_text("".join(mgf(peptide, SCANS=scan) for scan, peptide in enumerate(peptides, 1)))
    own = f"PSMId\tq-value\tpeptide\ntarget_0_1_2_1\t0\t{peptides[0]}\ntarget_0_2_2_1\t0\t{peptides[1]}\n"
    for lab, rows in enumerate([own, own + f"target_1_3_2_1\t0\t{peptides[2][-2::-1]}K\n"]):
        table.write_text(rows)
        done = mesh.run("deposit", run, "--identifications", table, "--lab", f"lab-{lab:04}")
        print(done.stdout, done.stderr)
    need("control: the first run's own rows are deposited", [row["spectra"] for row in listed(mesh, 0)] == [2])
    sys.exit(any(row["spectra"] > 2 for row in listed(mesh, 1)))
