"""IDENT-7, identifying.md: a short peptide is a reason to report a protein "if the enzyme can cut it from that protein".

LysargiNase cuts before K and before R. Of the run's peptides, 55% begin with K and 45% with R. HOST has one identified peptide of eight residues, cut rightly
at both ends. It must be reported. `mixed`: a Glu-C file beside a larger tryptic one instead. `control`: that Glu-C file alone.
"""

import sys
import tempfile
from pathlib import Path

from checks.harness.scene import staged
from checks.harness.spectra import mgf, peptide_number
from checks.harness.users import await_count
from checks.harness.verdict import need
from checks.probes.kits.science_kit import CONTROL, conclude, fasta, identify, only, table, written

if CONTROL or "mixed" in sys.argv:
    own, host = "HTFGSLVE", "MSSNNQQE" + "HTFGSLVE" + "AAGGTT"
    files = [[own, *(peptide_number(it)[:-1] + "E" for it in range(130))], *[list(map(peptide_number, range(200, 350)))] * (not CONTROL)]
else:
    own, host = "RHTFGSLV", "MSSNNQQE" + "RHTFGSLV" + "KAGGTT"
    files = [[own, *("KR"[it % 20 >= 11] + peptide_number(it)[:-1] + "ASTVLFGDENQYPHW"[it % 15] for it in range(140))]]
peptides = sum(files, [])
with staged("--labs", 1) as mesh, tempfile.TemporaryDirectory() as scratch:
    out = Path(scratch)
    need("a deposit is saved", mesh.deposit(0, "".join(mgf(it, SEQ=it) for it in peptides).encode()) == 201)
    await_count(mesh, "lab-0000", 1)
    runs = [written(out / f"run-{number}.mgf", (mgf(it, TITLE=it) for it in file)) for number, file in enumerate(files)]
    summary = identify(mesh, out / "run", *runs, "--fasta", fasta(out / "all.fasta", {"HOST": host, "REST": "".join(peptides[1:])}))
    identified = {row["peptide"]: row["proteins"] for row in only("identified", table(out / "run/psms.tsv"))}
    groups = [row["proteins"] for row in table(out / "run/proteins.tsv")]
need("the peptide is identified", own in identified)
print("groups:", groups, "psms.tsv:", {own: identified[own]}, "warnings:", summary["warnings"])
conclude("HOST" not in groups and "HOST is not reported, though the run's enzyme cuts its identified peptide from it")
