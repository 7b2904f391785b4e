"""python/README.md: for a study, "give all the files, or a table with the column `file`", and "`output` gets the command's files". identifying.md:
`results.ssl` has "the identified matches, from which Skyline builds a library".

A table has the second half of run7.mgf's spectra, with the file's name in `file` and their titles in `id`. Where `results.ssl` or
`results.mztab` names a place in run7.mgf, the spectrum there must be that of the match. With `control` the table has all the file's spectra."""
import csv
import os
import re
import sys

import pandas
import spectramesh

from checks.harness.scene import staged
from checks.harness.spectra import library, mgf, peptide_number, spectrum_of
from checks.harness.users import await_count
from checks.harness.verdict import need

peptides = [peptide_number(n) for n in range(400)]
with staged("--labs", 1) as mesh:
    need("the library is saved", mesh.deposit(0, library(range(400)).encode()) == 201)
    await_count(mesh, "lab-0000", 1)
    (run := mesh.folder / "run7.mgf").write_text("".join(mgf(it, TITLE=f"scan={n + 1}") for n, it in enumerate(peptides)))
    table = pandas.DataFrame([{**spectrum_of(it), "id": f"scan={n + 1}", "file": str(run)} for n, it in enumerate(peptides)])
    found = spectramesh.Client.from_mesh(mesh.folder).identify(table if "control" in sys.argv else table[200:], output=(out := mesh.folder / "results"))
    need("the matches are identified", sum(it.identified for it in found) > 150)
    place_of = lambda text: int(text[6:]) if text.startswith("index=") else int(text.removeprefix("scan=")) - 1
    ssl = list(csv.DictReader((out / "results.ssl").open(), delimiter="\t")) if (out / "results.ssl").exists() else []
    named = [(place_of(row["scan"]), row["sequence"]) for row in ssl if os.path.exists(row["file"])]
    print("results.ssl:", ssl[:1])
    text = (out / "results.mztab").read_text()
    psms = [
        (place_of(re.search(r"ms_run\[1\]:(\S+)", line)[1]), line.split("\t")[1]) for line in text.splitlines() if line.startswith("PSM") and run.name in text
    ]
    wrong = {
        name: (sum(peptides[place] != peptide for place, peptide in rows), len(rows)) for name, rows in {"results.ssl": named, "results.mztab": psms}.items()
    }
    print("rows that name another spectrum of run7.mgf, and all rows:", wrong)
sys.exit(any(count for count, _ in wrong.values()))
