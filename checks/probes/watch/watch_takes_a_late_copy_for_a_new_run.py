"""REM-10; searching.md: "A run is deposited once".
A copy in another format comes after its run has gone, and gets a new name and another table, or has them from the start."""
import sys, tempfile

from checks.harness.scene import staged
from checks.harness.verdict import need
from checks.probes.kits.watch_story import play

with staged("--labs", 3) as mesh, tempfile.TemporaryDirectory() as scratch:
    found = play(mesh, scratch, dict(
        late="A x.mgf x.tsv;rm x.mgf x.tsv;A x.mzML;mv x.mzML y.mzML,A- y.tsv",
        latectl="A x.mgf x.tsv;rm x.mgf x.tsv;A x.mzML;mv x.mzML y.mzML,A y.tsv",
        unseen="A x.mgf x.tsv;withdraw,rm x.mgf x.tsv;A y.mzML y.tsv",
    ))
need("control: with the same table it is known", found["latectl"]["deposits"] == 1)
sys.exit(bool(found["late"]["deposits"] > 1 or found["unseen"]["A"]))
