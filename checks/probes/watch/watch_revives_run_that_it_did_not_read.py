"""REM-10; searching.md: "A run is deposited once, whichever of its files are moved, renamed or gzipped later".
A withdrawn run is renamed and gets another format. Its own file cannot be read just then, or waited alone and is deleted after the conversion."""
import sys, tempfile

from checks.harness.scene import staged
from checks.harness.verdict import need
from checks.probes.kits.watch_story import play

with staged("--labs", 7) as mesh, tempfile.TemporaryDirectory() as scratch:
    found = play(mesh, scratch, dict(
        unread="A x.mgf x.tsv;withdraw,mv x.mgf y.mgf,mv x.tsv y.tsv,chmod 0 y.mgf,A y.mzML;chmod 644 y.mgf",
        unreadctl="A x.mgf x.tsv;withdraw,mv x.mgf y.mgf,mv x.tsv y.tsv,A y.mzML",
        lone="A x.mzML x.tsv;withdraw,rm x.tsv,mv x.mzML y.mzML;rm y.mzML,A y.mgf y.tsv",
        withtable="A x.mzML x.tsv;withdraw,mv x.tsv y.tsv,mv x.mzML y.mzML;rm y.mzML,A y.mgf",
        lonetwice="A x.mzML x.tsv;rm x.tsv,mv x.mzML y.mzML;rm y.mzML,A y.mgf y.tsv",
        withtabletwice="A x.mzML x.tsv;mv x.tsv y.tsv,mv x.mzML y.mzML;rm y.mzML,A y.mgf",
        late="A x.mgf x.tsv;rm x.mgf x.tsv;A x.mzML;mv x.mzML y.mzML,A- y.tsv",
    ))
need("controls: a file that was read links the two", [found[it]["deposits"] for it in ("unreadctl", "withtable", "withtabletwice")] == [0, 0, 1])
sys.exit(bool(found["unread"]["A"] or found["lone"]["A"] or found["lonetwice"]["deposits"] > 1))  # `late` is only shown: it is F480.
