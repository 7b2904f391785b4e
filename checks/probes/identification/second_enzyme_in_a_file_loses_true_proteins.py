"""IDENT-7: one file has Glu-C peptides among more tryptic ones. HOST has one identified peptide of eight residues, cut rightly by Glu-C.
It must be reported. `control`: the file has no tryptic peptides."""

import tempfile
from pathlib import Path

from checks.harness.scene import staged
from checks.harness.spectra import mgf, peptide_number
from checks.harness.users import await_count
from checks.harness.verdict import need
from checks.probes.kits.science_kit import CONTROL, conclude, fasta, identify, only, table, written

OWN = "HTFGSLVE"
peptides = [OWN, *(peptide_number(it)[:-1] + "E" for it in range(130)), *map(peptide_number, [] if CONTROL else range(200, 350))]
with staged("--labs", 1) as mesh, tempfile.TemporaryDirectory() as scratch:
    out = Path(scratch)
    need("a deposit is saved", mesh.deposit(0, "".join(mgf(it, SEQ=it) for it in peptides).encode()) == 201)
    await_count(mesh, "lab-0000", 1)
    run = written(out / "run.mgf", (mgf(it, TITLE=it) for it in peptides))
    identify(mesh, out / "run", run, "--fasta", fasta(out / "all.fasta", {"HOST": f"MSSNNQQE{OWN}AAGGTT", "REST": "".join(peptides[1:])}))
    need("the peptide is identified", any(row["peptide"] == OWN for row in only("identified", table(out / "run/psms.tsv"))))
    groups = [row["proteins"] for row in table(out / "run/proteins.tsv")]
conclude("HOST" not in groups and "HOST is not reported, though one of the file's enzymes cuts its identified peptide from it")
