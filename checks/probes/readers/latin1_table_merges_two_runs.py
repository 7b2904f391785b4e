"""CLI-3: each passing match goes on its own spectrum. formats.md: "In a file of several runs, the run file's name picks the matches."
In a Latin-1 table, as Excel saves it on Windows, every letter beyond ASCII becomes the same sign. So the runs Äl and Öl are one run, which fits any file, and HeLa_1µg is not found."""
import sys, tempfile
from pathlib import Path

from checks.harness.scene import staged
from checks.harness.spectra import mgf, peptide_number
from checks.harness.users import listed
from checks.harness.verdict import need

with staged("--labs", 4) as mesh, tempfile.TemporaryDirectory() as scratch:
    peptides, table, saved = [peptide_number(number) for number in range(2)], Path(scratch, "psms.tsv"), []
    cases = [(encoding, runs) for encoding in ["utf-8", "latin-1"] for runs in [("Äl", "Öl"), ("HeLa_1µg", "HeLa_2µg")]]
    for lab, (encoding, (own, other)) in enumerate(cases):
        (run := Path(scratch, f"{own}.mgf")).write_text("".join(mgf(peptide, SCANS=scan) for scan, peptide in enumerate(peptides, 1)))
        table.write_text(f"file\tscan\tpeptide\tq-value\n{own}.raw\t1\t{peptides[0]}\t0\n{other}.raw\t2\t{peptides[1][-2::-1]}K\t0\n", encoding=encoding)
        done = mesh.run("deposit", run, "--identifications", table, "--lab", f"lab-{lab:04}")
        print(encoding, done.stdout, done.stderr)
        saved.append([row["spectra"] for row in listed(mesh, lab)])
    need("control: in UTF-8 each run gets only its own row", saved[:2] == [[1], [1]])
    sys.exit(saved[2:] != [[1], [1]])
