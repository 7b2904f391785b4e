"""CLI-3; formats.md: "In a file of several runs, the run file's name picks the matches."
A table names two runs only in its spectra's titles. runA.mgf has titles of runA, yet runB's match is saved on its spectrum of that scan and mass."""
import sys, tempfile
from pathlib import Path

from checks.harness.scene import staged
from checks.harness.spectra import mgf, peptide_number
from checks.harness.users import listed
from checks.harness.verdict import need

with staged("--labs", 2) as mesh, tempfile.TemporaryDirectory() as scratch:
    peptides, table, run = [peptide_number(number) for number in range(2)], Path(scratch, "psms.tsv"), Path(scratch, "runA.mgf")
    run.write_text("".join(mgf(peptide, TITLE=f"runA.{scan}.{scan}.2") for scan, peptide in enumerate(peptides, 1)))
    rows = [["file", "title", "peptide", "q-value"], ["runA.raw", "runA.1.1.2", peptides[0], "0"], ["runB.raw", "runB.2.2.2", peptides[1][-2::-1] + "K", "0"]]
    for lab in range(2):
        table.write_text("".join("\t".join(row[lab:]) + "\n" for row in rows))
        done = mesh.run("deposit", run, "--identifications", table, "--lab", f"lab-{lab:04}")
        print(done.stdout, done.stderr)
    need("control: with a column of runs it gets only its own row", [row["spectra"] for row in listed(mesh, 0)] == [1])
    sys.exit(any(row["spectra"] > 1 for row in listed(mesh, 1)))
