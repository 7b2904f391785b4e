"""FILE-8: "A file without q-values or decoys needs `--prefiltered`." A search has no decoys, and one of its 300 matches is of `Decoy_receptor_3`.
All the others are saved "at a q-value of 0.01", with e-values of up to 300. With `control`, the protein is `HXB2_Rev`."""
import sys

from checks.harness.scene import staged
from checks.harness.spectra import mgf, peptide_number

NAME, SCANS = "HXB2_Rev" if "control" in sys.argv else "Decoy_receptor_3", range(1, 301)
with staged("--labs", 1) as mesh:
    (run := mesh.folder / "run.mgf").write_text("".join(mgf(peptide_number(scan), SCANS=scan) for scan in SCANS))
    rows = "".join(f"{scan}\t{peptide_number(scan)}\t{scan}\t{NAME if scan == 50 else 'Serum_albumin'}\n" for scan in SCANS)
    (table := mesh.folder / "matches.tsv").write_text("scan\tpeptide\te-value\tprotein\n" + rows)
    done = mesh.run("deposit", run, "--identifications", table, "--lab", "lab-0000")
    print(done.returncode, done.stdout, done.stderr)
sys.exit(done.returncode == 0)
