"""identifying.md: a run with wide or fixed windows, as in DIA, gets the advice to deconvolute it. A DDA run must not.

Each spectrum has a precursor and a charge of its own, and a window of 5 m/z, as a real run of an LTQ Orbitrap has. With `control` the window is 2 m/z.
"""
import sys

from checks.harness.scene import staged
from checks.harness.spectra import peptide_number
from checks.harness.verdict import need
from checks.probes.kits.mzml_kit import isolated, mzml

run = mzml({f"scan={scan}": peptide_number(scan) for scan in range(1, 21)}, 1000776)
with staged("--labs", 1) as mesh:
    (file := mesh.folder / "run.mzML").write_text(isolated(run, 2 if "control" in sys.argv else 5))
    done = mesh.run("search", file)
    need("the run is searched", done.returncode == 0)
    print(done.stderr)
sys.exit("DIA" in done.stderr)
