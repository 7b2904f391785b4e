"""FILE-5, FILE-8: decoys are never deposited. formats.md: proteins are read "from every field or column that is called Protein, ProteinId, ProteinGroup,
ProteinAccession, ProteinName, UniprotId or Accession, also in the plural". In a table of identifications most of these names are not read, and the matches of
DECOY_P1 are published as targets, with no warning. With `control`, the column is called `proteins`."""
import contextlib
import json
import sys
from pathlib import Path

from checks.harness.scene import staged
from checks.harness.spectra import mgf, peptide_number
from checks.harness.verdict import need

columns = ["proteins"] if "control" in sys.argv else ["protein_accession", "accessions", "Protein Name", "Protein Group", "UniprotId"]
with staged("--labs", 1) as mesh, contextlib.chdir(mesh.folder):
    saved = {}
    for nth, column in enumerate(columns):
        peptides = {scan: peptide_number(100 * nth + scan) for scan in range(1, 21)}
        Path("run.mgf").write_text("".join(mgf(peptide, SCANS=scan) for scan, peptide in peptides.items()))
        rows = "".join(f"{scan}\t{peptide}\t0.001\t{'DECOY_' * (scan > 17)}P1\n" for scan, peptide in peptides.items())
        Path("run.tsv").write_text(f"scan\tpeptide\tq-value\t{column}\n{rows}")
        done = mesh.run("deposit", "run.mgf", "--identifications", "run.tsv", "--lab", "lab-0000", "--json")
        need("it is saved, or refused for that column", done.returncode == 0 or column in done.stderr)
        saved[column] = json.loads(done.stdout.splitlines()[-1]).get("spectra", 0)
    print("saved of 17 targets and 3 decoys:", saved)
sys.exit(max(saved.values()) > 17)
