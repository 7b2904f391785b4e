"""formats.md: "In a file of several runs, the run file's name picks the matches." A regression of F433.
The table and the run's file name are both Latin-1, as after unpacking an archive from Windows. The run is no longer found in its table."""
import os, sys, tempfile
from pathlib import Path

from checks.harness.scene import staged
from checks.harness.spectra import mgf, peptide_number
from checks.harness.users import listed
from checks.harness.verdict import need

with staged("--labs", 2) as mesh, tempfile.TemporaryDirectory() as scratch:
    peptides, table = [peptide_number(number) for number in range(2)], Path(scratch, "psms.tsv")
    for lab, encoding in enumerate(["utf-8", "latin-1"]):
        (run := Path(scratch, os.fsdecode("HeLa_1µg.mgf".encode(encoding)))).write_text("".join(mgf(peptide, SCANS=scan) for scan, peptide in enumerate(peptides, 1)))
        table.write_text(f"file\tscan\tpeptide\tq-value\nHeLa_1µg.raw\t1\t{peptides[0]}\t0\nHeLa_2µg.raw\t2\t{peptides[1][-2::-1]}K\t0\n", encoding=encoding)
        done = mesh.run("deposit", run, "--identifications", table, "--lab", f"lab-{lab:04}")
        print(encoding, done.stdout, done.stderr)
    saved = [[row["spectra"] for row in listed(mesh, lab)] for lab in range(2)]
    need("control: in UTF-8 the run gets its own row", saved[0] == [1])
    sys.exit(saved[1] != [1])
