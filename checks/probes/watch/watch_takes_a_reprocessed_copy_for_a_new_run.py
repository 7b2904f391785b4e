"""REM-10; searching.md: "A run is deposited once".
A converter computes the heights of the peaks anew. Its copy comes after the withdrawn run has gone, under another name."""
import sys, tempfile

from checks.harness.scene import staged
from checks.harness.verdict import need
from checks.probes.kits.watch_story import WRITERS, play, with_other_heights

WRITERS["MGF"] = lambda peptides: with_other_heights(WRITERS["mgf"](peptides))
with staged("--labs", 4) as mesh, tempfile.TemporaryDirectory() as scratch:
    found = play(mesh, scratch, dict(
        late="A x.mzML x.tsv;withdraw,rm x.mzML x.tsv;A y.MGF y.tsv",
        twice="A x.mzML x.tsv;rm x.mzML x.tsv;A y.MGF y.tsv",
        plain="A x.mzML x.tsv;withdraw,rm x.mzML x.tsv;A y.mgf y.tsv",
        beside="A x.mzML x.tsv;withdraw,rm x.tsv,mv x.mzML y.mzML;A y.MGF;mv y.MGF z.MGF,A z.tsv",
    ))
need("controls: it is known with the same heights, or beside its run", not found["plain"]["A"] and not found["beside"]["A"])
sys.exit(bool(found["late"]["A"]) or found["twice"]["deposits"] > 1 or any(found[it]["held"] != ["y.MGF"] for it in ("late", "twice")))
