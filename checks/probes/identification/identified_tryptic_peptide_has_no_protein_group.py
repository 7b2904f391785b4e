"""identifying.md, IDENT-7: the protein groups are a greedy smallest set that explains the identified peptides. A short peptide "is a reason to report a
protein" if trypsin can cut it from that protein.

VIRUS has the identified peptide AEFVEVTK between two tryptic sites. HOST_A has it as a piece that trypsin cannot cut, and its other two peptides are shared
with HOST_B and HOST_C. Some group must explain AEFVEVTK, and proteins.tsv must name VIRUS somewhere. `control`: HOST_A lacks the piece.
"""

import tempfile
from pathlib import Path

from checks.harness.scene import staged
from checks.harness.spectra import mgf, peptide_number
from checks.harness.users import await_count
from checks.harness.verdict import need
from checks.probes.kits.science_kit import CONTROL, conclude, fasta, identify, only, table, written

SHORT, others = "AEFVEVTK", [peptide_number(number) for number in range(130)]
a, b, c, d, *rest = others
proteins = {"HOST_A": a + b + ("" if CONTROL else f"GGA{SHORT}GG"), "HOST_B": a + c, "HOST_C": b + d, "VIRUS": f"MSSR{SHORT}GGG", "REST": "".join(rest)}
with staged("--labs", 1) as mesh, tempfile.TemporaryDirectory() as scratch:
    out = Path(scratch)
    need("a deposit is saved", mesh.deposit(0, "".join(mgf(it, SEQ=it) for it in [SHORT, *others]).encode()) == 201)
    await_count(mesh, "lab-0000", 1)
    run = written(out / "run.mgf", (mgf(it, TITLE=it) for it in [SHORT, *others]))
    summary = identify(mesh, out / "run", run, "--fasta", fasta(out / "all.fasta", proteins))
    identified, groups = only("identified", table(out / "run/psms.tsv")), table(out / "run/proteins.tsv")
need("the peptides are identified", {SHORT, a, b, c, d} <= {row["peptide"] for row in identified})
named = [(row["proteins"], row["subset_proteins"]) for row in groups]
print("groups and subsets:", named, "warnings:", summary["warnings"])
conclude("VIRUS" not in str(named) and f"{SHORT} is identified and tryptic in VIRUS, but no group explains it and VIRUS is nowhere")
