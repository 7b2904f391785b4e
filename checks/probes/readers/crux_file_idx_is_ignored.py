"""CLI-3: each passing match goes on its own spectrum. formats.md: "A table whose runs are only numbered ... is refused."
Crux's Percolator up to 4.1 numbers them in a column `file_idx`, which is not read. A match of the second run lands on the first run's spectrum of that scan, if the masses agree."""
import sys, tempfile
from pathlib import Path

from checks.harness.scene import staged
from checks.harness.spectra import mgf, peptide_number, spectrum_of
from checks.harness.users import listed
from checks.harness.verdict import need

with staged("--labs", 2) as mesh, tempfile.TemporaryDirectory() as scratch:
    run, table, peptides = Path(scratch, "first.mgf"), Path(scratch, "percolator.target.psms.txt"), [peptide_number(number) for number in range(3)]
    run.write_text("".join(mgf(peptide, SCANS=scan) for scan, peptide in enumerate(peptides, 1)))
    row = lambda file, scan, peptide: f"{file}\t{scan}\t2\t{spectrum_of(peptide)['precursor_mz']}\t1.5\t0\t{peptide}\tP1\n"
    own = "file_idx\tscan\tcharge\tspectrum precursor m/z\tpercolator score\tpercolator q-value\tsequence\tprotein id\n" + row(0, 1, peptides[0]) + row(0, 2, peptides[1])
    for lab, rows in enumerate([own, own + row(1, 3, peptides[2][-2::-1] + "K")]):
        table.write_text(rows)
        done = mesh.run("deposit", run, "--identifications", table, "--lab", f"lab-{lab:04}")
        print(done.stdout, done.stderr)
    need("control: the first run's own rows are deposited", [row["spectra"] for row in listed(mesh, 0)] == [2])
    sys.exit(any(row["spectra"] > 2 for row in listed(mesh, 1)))
