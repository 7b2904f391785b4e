""""The run is the one that the spectrum's title names, or else the file."

pParse's titles end in a fifth number, and SCIEX's `Locus` titles have five numbers and no run before them. Each hit's USI must name the run `run7`.
With `control` the titles have the usual three numbers."""
import sys
import tempfile
from pathlib import Path

from checks.harness.scene import staged
from checks.harness.spectra import mgf, peptide_number
from checks.harness.users import hits_of
from checks.harness.verdict import need, unstaged, until

TITLES = ["run7.{0}.{0}.2"] if "control" in sys.argv else ["run7.{0}.{0}.2.0.dta", 'Locus:1.1.1.{0}.2 File:"run7.wiff"']

sys.excepthook = lambda *error: unstaged(repr(error[1]))
wrong = 0
with staged("--labs", 1) as mesh:
    for nth, form in enumerate(TITLES):
        with tempfile.TemporaryDirectory() as scratch:
            peptides = {form.format(1000 + place): peptide_number(100 * nth + place) for place in range(3)}
            (run := Path(scratch, "run7.mgf")).write_text("".join(mgf(peptide, TITLE=title) for title, peptide in peptides.items()))
            (table := run.with_suffix(".tsv")).write_text(
                "title\tpeptide\tq_value\n" + "".join(f"{title}\t{peptide}\t0.001\n" for title, peptide in peptides.items())
            )
            done = mesh.run("deposit", run, "--identifications", table, "--dataset", "PXD000001", "--publish-usi", "--lab", "lab-0000")
        need(done.stderr, done.returncode == 0)
        for title, peptide in peptides.items():
            usi = until("the hit", lambda peptide=peptide: hits_of(mesh, peptide))[0].get("usi")
            wrong += usi is not None and not usi.startswith(("mzspec:PXD000001:run7:", "mzspec:PXD000001:run7.mgf:"))
            print(f"{title} has {usi}")
print(wrong, "USIs are wrong")
sys.exit(bool(wrong))
