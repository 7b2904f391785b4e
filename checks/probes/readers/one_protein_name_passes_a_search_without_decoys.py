"""FILE-8: "A file without q-values or decoys needs `--prefiltered`", and only matches within `--max-q` are deposited.

Comet makes no decoys by default. Its table has 200 good matches and 100 with e-values of 10 to 999. One good match is of a viral protein that the FASTA
file calls `Reverse_transcriptase`, or `HXB2_Rev`. That one "decoy" gives all others a q-value under 0.01, and they are published with no warning.
With `control`, the protein is called `HXB2_Pol`, and the table is refused."""
import json
import sys

from checks.harness.scene import staged
from checks.harness.spectra import PROTON, mgf, peptide_number, spectrum_of

HEADER = "scan num charge exp_neutral_mass calc_neutral_mass e-value plain_peptide modified_peptide protein modifications".split()

with staged("--labs", 1) as mesh:
    (run := mesh.folder / "run.mgf").write_text("".join(mgf(peptide_number(scan), SCANS=scan) for scan in range(1, 301)))
    saved = []
    for name in ["HXB2_Pol"] if "control" in sys.argv else ["Reverse_transcriptase", "HXB2_Rev"]:
        rows = [HEADER]
        for scan in range(1, 301):
            mass = round((spectrum_of(peptide := peptide_number(scan))["precursor_mz"] - PROTON) * 2, 5)
            e_value = scan * 1e-9 if scan <= 200 else (scan - 200) * 9.99
            rows.append([scan, 1, 2, mass, mass, f"{e_value:.2E}", peptide, f"K.{peptide}.A", name if scan == 50 else f"P{scan}", "-"])
        (table := mesh.folder / "run.txt").write_text("".join("\t".join(map(str, row)) + "\n" for row in rows))
        done = mesh.run("deposit", run, "--identifications", table, "--lab", "lab-0000", "--json")
        print(name, done.stdout, done.stderr)
        saved.append(json.loads(done.stdout.splitlines()[-1]).get("spectra", 0))
sys.exit(max(saved) > 200)
