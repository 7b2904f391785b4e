"""CLI-3, searching.md: a run with its identifications is deposited.
A second injection has the very precursors of the first, as a targeted method gives them. It lies beside the first under one name, and then gets its own.
It looks like a copy, and must be deposited once the curator has approved it."""
import sys, tempfile

from checks.harness.scene import staged
from checks.harness.verdict import need
from checks.probes.kits.watch_story import WRITERS, play, with_other_heights

WRITERS["MGF"] = lambda peptides: with_other_heights(WRITERS["mgf"](peptides))
with staged("--labs", 2) as mesh, tempfile.TemporaryDirectory() as scratch:
    found = play(mesh, scratch, dict(
        beside="A qc.mzML qc.tsv;rm qc.tsv,A qc.MGF;mv qc.MGF tue.MGF,A tue.tsv,approve tue.MGF",
        apart="A qc.mzML qc.tsv;rm qc.tsv,A new.MGF;mv new.MGF tue.MGF,A tue.tsv,approve tue.MGF",
    ))
need("control: under a name of its own it is deposited", found["apart"]["deposits"] == 2)
sys.exit(found["beside"]["deposits"] != 2)
