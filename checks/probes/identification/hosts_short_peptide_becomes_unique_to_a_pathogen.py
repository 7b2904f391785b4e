"""Required of the fix of I4: true proteins, also of other enzymes, are still claimed, and no protein is claimed on a host's peptide.

A Glu-C digest has four identified peptides of HOST, of 7 or 8 residues each, which cover all of it. PATHOGEN ends in one of them, after an R.
HOST must be reported, and PATHOGEN must not be a group with a unique peptide. `control`: HOST has a fifth peptide, of nine residues.
"""

import tempfile
from pathlib import Path

from checks.harness.scene import staged
from checks.harness.spectra import mgf, peptide_number
from checks.harness.users import await_count
from checks.harness.verdict import need
from checks.probes.kits.science_kit import CONTROL, conclude, fasta, identify, only, table, written

own, rest = ["SAFVTLGE", "YWNPVAE", "HTFGSLVE", "GLPYTFAE", *["VTWHSAGLE"] * CONTROL], [peptide_number(number)[:-1] + "E" for number in range(130)]
proteins = {"HOST": "".join(own), "PATHOGEN": "MSSNNQQDDTTR" + own[2], "REST": "".join(rest)}
with staged("--labs", 1) as mesh, tempfile.TemporaryDirectory() as scratch:
    out = Path(scratch)
    need("a deposit is saved", mesh.deposit(0, "".join(mgf(it, SEQ=it) for it in own + rest).encode()) == 201)
    await_count(mesh, "lab-0000", 1)
    run = written(out / "run.mgf", (mgf(it, TITLE=it) for it in own + rest))
    summary = identify(mesh, out / "run", run, "--fasta", fasta(out / "all.fasta", proteins))
    identified = {row["peptide"]: row["proteins"] for row in only("identified", table(out / "run/psms.tsv"))}
    groups = {row["proteins"]: (row["unique_peptides"], row["has_identified_peptide"], row["subset_proteins"]) for row in table(out / "run/proteins.tsv")}
    published = [line.split("\t")[1] for line in (out / "run/results.mztab").read_text().splitlines() if line.startswith("PRT")]
need("the peptides are identified", set(own) <= set(identified))
print("groups:", groups, "mzTab:", published, "psms.tsv:", {it: identified[it] for it in own}, "warnings:", summary["warnings"])
conclude("HOST" not in groups and "HOST, with four identified peptides, is not reported", "PATHOGEN" in groups and "PATHOGEN is claimed on the host's peptide")
