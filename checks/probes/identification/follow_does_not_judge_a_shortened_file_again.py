"""FOLLOW-1: `follow` prints each confident match once, and loses none.

A match of the first 100 spectra is weak among the decoys of the whole file. The user then cuts the file to those 100, in which the match is confident.
`follow --once` must print what it prints with a new state. `control`: the file is cut to 99.
"""

import random
import tempfile
from pathlib import Path

from checks.harness.scene import staged
from checks.harness.verdict import need
from checks.probes.kits.science_kit import CONTROL, SHOWN, conclude, identify, labelled_spectra, table, written

with staged("--labs", 1, "--lab-sizes", "1x30000", "--seed", 8, *SHOWN) as other:
    foreign = labelled_spectra(other, "lab-0000", 4000)
with staged("--labs", 1, "--lab-sizes", "1x500000", "--seed", 7, *SHOWN) as mesh, tempfile.TemporaryDirectory() as scratch:
    out, draw = Path(scratch), random.Random(1)
    thinned = lambda text: "".join(line for line in text.splitlines(True) if not line[0].isdigit() or draw.random() < 0.5)
    poor = [thinned(text) for text in labelled_spectra(mesh, "lab-0000", 1000)]
    identify(mesh, out / "poor", written(out / "poor.mgf", poor))
    titles = [row["id"] for row in table(out / "poor/psms.tsv") if row["confident"] == "true" and 0.46 < float(row["margin"]) < 0.5]
    need("a match has a middling margin", titles)
    spectra = [next(text for text in poor if f"TITLE={titles[0]}\n" in text), *foreign]

    def prints_it(count, *more):
        done = mesh.run("follow", written(out / "run.mgf", spectra[:count]), "--once", *more)
        need(done.stderr, done.returncode == 0)
        return titles[0] in done.stdout

    need("it is weak in the whole file", not prints_it(None))
    is_printed = prints_it(100 - CONTROL)
    need("it is confident in the short file", prints_it(100 - CONTROL, "--state", out / "new.json"))
conclude(not is_printed and "a complete round does not print a confident match")
