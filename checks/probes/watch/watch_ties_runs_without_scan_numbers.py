"""CLI-3, searching.md: a run with its identifications is deposited.
New runs come under one working name, beside the last one's MGF, which has no scan numbers. The first is withdrawn.
The next must be deposited once the curator has approved it."""
import sys, tempfile

from checks.harness.scene import staged
from checks.harness.spectra import mgf
from checks.harness.verdict import need
from checks.probes.kits.watch_story import WRITERS, play

WRITERS["mgf"] = lambda peptides: "".join(map(mgf, peptides))
with staged("--labs", 2) as mesh, tempfile.TemporaryDirectory() as scratch:
    found = play(mesh, scratch, dict(
        chain="A qc.mzML qc.mgf;mv qc.mzML mon.mzML,A mon.tsv;withdraw,B qc.mzML;B qc.mgf;mv qc.mzML tue.mzML,B tue.tsv,approve tue.mzML",
        chainctl="A qc.mzML qc.mgf;mv qc.mzML mon.mzML,A mon.tsv;B qc.mzML;B qc.mgf;mv qc.mzML tue.mzML,B tue.tsv,approve tue.mzML",
    ))
need("control: without the withdrawal it is deposited", found["chainctl"]["B"])
sys.exit(not found["chain"]["B"] or bool(found["chain"]["A"]))
