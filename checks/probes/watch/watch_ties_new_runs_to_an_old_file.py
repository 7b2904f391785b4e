"""CLI-3, searching.md: a run with its identifications is deposited.
New runs come under one working name and then get their own. Each must be deposited once the curator has approved it,
also after a withdrawal. A run that never had the old name needs no approval."""
import sys, tempfile

from checks.harness.scene import staged
from checks.harness.verdict import need
from checks.probes.kits.watch_story import play

with staged("--labs", 5) as mesh, tempfile.TemporaryDirectory() as scratch:
    found = play(mesh, scratch, dict(
        chain="A qc.mzML qc.mgf;mv qc.mzML mon.mzML,A mon.tsv;withdraw,B qc.mzML;B qc.mgf;mv qc.mzML tue.mzML,B tue.tsv,approve tue.mzML;C qc.mzML;C qc.mgf;mv qc.mzML wed.mzML,C wed.tsv,approve wed.mzML",
        chainctl="A qc.mzML qc.mgf;mv qc.mzML mon.mzML,A mon.tsv;B qc.mzML;B qc.mgf;mv qc.mzML tue.mzML,B tue.tsv,approve tue.mzML;C qc.mzML;C qc.mgf;mv qc.mzML wed.mzML,C wed.tsv,approve wed.mzML",
        beside="A qc.mgf qc.tsv;rm qc.tsv,B qc.mzML;mv qc.mzML tue.mzML,B tue.tsv,approve tue.mzML",
        besidectl="A qc.mgf qc.tsv;rm qc.tsv,B new.mzML;mv new.mzML tue.mzML,B tue.tsv",
        reverse="A qc.mzML;B qc.mgf;mv qc.mzML mon.mzML,mv qc.mgf tue.mgf,A mon.tsv,B tue.tsv;approve mon.mzML,approve tue.mgf",
    ))
need("controls: without the withdrawal or the old neighbour they are deposited", found["chainctl"]["C"] and found["besidectl"]["B"])
sys.exit(not all([found["chain"]["B"], found["chain"]["C"], found["beside"]["B"], found["reverse"]["B"], not found["chain"]["A"]]))
