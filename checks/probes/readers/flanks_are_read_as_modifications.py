"""A library's `(K)PEPK(A)` is saved with a loss of lysine. With `control`, it is written `K.PEPK.A`."""
import sys

from checks.harness.scene import staged
from checks.harness.spectra import mgf, peptide_number
from checks.harness.verdict import need
from checks.probes.kits.table_kit import saved_as

PEPTIDE = peptide_number(1030)
with staged("--labs", 1) as mesh:
    (file := mesh.folder / "a.mgf").write_text(mgf(PEPTIDE, SEQ=f"K.{PEPTIDE}.A" if "control" in sys.argv else f"(K){PEPTIDE}(A)"))
    need("it is saved", mesh.run("deposit", file, "--lab", "lab-0000").returncode == 0)
    print(name := saved_as(mesh, PEPTIDE))
sys.exit(name != PEPTIDE)
