"""REM-10; searching.md: "A run is deposited once".
A converter both numbers the scans anew and calibrates the precursors. Its copy lies beside the run, and is then renamed and gets its own table."""
import sys, tempfile

from checks.harness.scene import staged
from checks.harness.spectra import mgf, spectrum_of
from checks.harness.verdict import need
from checks.probes.kits.watch_story import WRITERS, play

WRITERS["mgf"] = lambda peptides: "".join(mgf(it, SCANS=scan, PEPMASS=spectrum_of(it)["precursor_mz"] + 0.001) for scan, it in enumerate(peptides[::-1], 1))
WRITERS["txt"] = lambda peptides: WRITERS["tsv"](peptides[::-1])
with staged("--labs", 3) as mesh, tempfile.TemporaryDirectory() as scratch:
    found = play(mesh, scratch, dict(
        twice="A x.mzML x.mgf x.tsv;mv x.mgf y.mgf,A y.txt",
        revived="A x.mzML x.tsv;withdraw,rm x.tsv,mv x.mzML y.mzML;A y.mgf;mv y.mgf z.mgf,A z.txt",
        samename="A x.mzML x.mgf x.tsv;withdraw,mv x.mgf y.mgf,A y.txt",
    ))
need("control: a copy that has had the withdrawn deposit's name is left", not found["samename"]["A"])
sys.exit(bool(found["twice"]["deposits"] > 1 or found["revived"]["A"]))
