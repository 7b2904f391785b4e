"""FILE-6: `(K)PEPK(X)` is still saved with a loss of lysine. With `control`, the next residue is A."""
import sys

from checks.harness.scene import staged
from checks.harness.spectra import mgf, peptide_number
from checks.probes.kits.table_kit import saved_as

PEPTIDE = peptide_number(1030)
with staged("--labs", 1) as mesh:
    (file := mesh.folder / "a.mgf").write_text(mgf(PEPTIDE, SEQ=f"(K){PEPTIDE}({'A' if 'control' in sys.argv else 'X'})"))
    saved = mesh.run("deposit", file, "--lab", "lab-0000").returncode == 0
    print(name := saved_as(mesh, PEPTIDE) if saved else "refused")
sys.exit(name != PEPTIDE and (saved or "control" in sys.argv))
