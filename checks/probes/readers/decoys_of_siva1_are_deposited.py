"""FILE-5, FILE-8: decoys are never deposited.

In a table of matches whose decoys end in `_REV`, those of SIVA1, HIVEP1 and BIVM are saved as targets. With `control`, the decoys are those of ALB,
TTN and VIM."""
import sys

from checks.harness.scene import staged
from checks.harness.spectra import mgf, peptide_number
from checks.harness.users import listed
from checks.harness.verdict import need

CONTROL = "control" in sys.argv

GENES = ["ALB", "TTN", "VIM"] if CONTROL else ["SIVA1", "HIVEP1", "BIVM"]
with staged("--labs", 1) as mesh:
    proteins = dict(enumerate(["ACTB"] + [f"{gene}_REV" for gene in GENES], 1))
    (file := mesh.folder / "run.mgf").write_text("".join(mgf(peptide_number(scan), SCANS=scan) for scan in proteins))
    matches = "".join(f"{scan}\t{peptide_number(scan)}\t0.001\t{protein}\n" for scan, protein in proteins.items())
    (table := mesh.folder / "matches.tsv").write_text("scan\tpeptide\tq_value\tproteins\n" + matches)
    done = mesh.run("deposit", file, "--identifications", table, "--lab", "lab-0000")
    print(done.stdout, done.stderr)
    need("the control is saved", not CONTROL or done.returncode == 0)
    sys.exit(any(row["spectra"] > 1 for row in listed(mesh)))
