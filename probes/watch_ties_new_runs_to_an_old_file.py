#!/usr/bin/env python3
"""CLI-3, searching.md: a run with its identifications is deposited.
New runs come under one working name and then get their own. One that lay beside an old file of that name is never deposited,
and after one withdrawal neither is any later run."""
import sys, tempfile
sys.dont_write_bytecode = True
from client_kit import need
from scene import staged
from watch_story import play

with staged("--labs", 1) as mesh, tempfile.TemporaryDirectory() as scratch:
    found = play(mesh, scratch, dict(
        chain="A qc.mzML qc.mgf;mv qc.mzML mon.mzML,A mon.tsv;withdraw,B qc.mzML;B qc.mgf;mv qc.mzML tue.mzML,B tue.tsv;C qc.mzML;C qc.mgf;mv qc.mzML wed.mzML,C wed.tsv",
        chainctl="A qc.mzML qc.mgf;mv qc.mzML mon.mzML,A mon.tsv;B qc.mzML;B qc.mgf;mv qc.mzML tue.mzML,B tue.tsv;C qc.mzML;C qc.mgf;mv qc.mzML wed.mzML,C wed.tsv",
        beside="A qc.mgf qc.tsv;rm qc.tsv,B qc.mzML;mv qc.mzML tue.mzML,B tue.tsv",
        besidectl="A qc.mgf qc.tsv;rm qc.tsv,B new.mzML;mv new.mzML tue.mzML,B tue.tsv",
        reverse="A qc.mzML;B qc.mgf;mv qc.mzML mon.mzML,mv qc.mgf tue.mgf,A mon.tsv,B tue.tsv",
    ))
need("controls: without the withdrawal or the old neighbour they are deposited", found["chainctl"]["C"] and found["besidectl"]["B"])
sys.exit(not all([found["chain"]["B"], found["chain"]["C"], found["beside"]["B"], found["reverse"]["B"]]))
