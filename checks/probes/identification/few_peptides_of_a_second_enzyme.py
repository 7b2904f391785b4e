"""IDENT-7. A fraction has nine Glu-C peptides and nine tryptic ones, and is given with a rich Glu-C file. HOST has one identified peptide of eight residues
in that fraction, cut rightly by Glu-C. It must be reported. `control`: the fraction has no tryptic peptide.
`alone`: there is a rich tryptic file in place of the Glu-C one."""
import sys

from checks.harness.scene import staged
from checks.harness.spectra import mgf, peptide_number
from checks.harness.users import await_count
from checks.harness.verdict import need
from checks.probes.kits.science_kit import CONTROL, conclude, fasta, identify, only, table, written

OWN = "HTFGSLVE"
glu_c = [peptide_number(it)[:-1] + "E" for it in range(138)]
small = [OWN, *glu_c[:8], *map(peptide_number, [] if CONTROL else range(200, 209))]
rich = [peptide_number(it) for it in range(300, 430)] if "alone" in sys.argv else glu_c[8:]
with staged("--labs", 1) as mesh:
    out = mesh.folder
    need("a deposit is saved", mesh.deposit(0, "".join(mgf(it, SEQ=it) for it in small + rich).encode()) == 201)
    await_count(mesh, "lab-0000", 1)
    runs = [written(out / f"{name}.mgf", (mgf(it, TITLE=it) for it in peptides)) for name, peptides in (("small", small), ("rich", rich))]
    identify(mesh, out / "run", *runs, "--fasta", fasta(out / "all.fasta", {"HOST": f"MSSNNQQE{OWN}AAGGTT", "REST": "".join(small[1:] + rich)}))
    need("the peptide is identified", any(row["peptide"] == OWN for row in only("identified", table(out / "run/psms.tsv"))))
    groups = [row["proteins"] for row in table(out / "run/proteins.tsv")]
conclude("HOST" not in groups and "HOST is not reported, though Glu-C cuts its identified peptide from it")
