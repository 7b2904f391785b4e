"""CTX-6, and context.md: a context says in what kind of sample a peptide was seen. A pooled run has a healthy control and a patient whose disease and country
are `anonymized` in the SDRF. The run is published as `normal` and from Kenya, with no warning, so the patient's peptides pass for those of healthy people.
With `control`, the patient's row has its values."""
import contextlib
import json
import sys
from pathlib import Path

from checks.harness.scene import staged
from checks.harness.spectra import library
from checks.harness.verdict import need

patient = "COVID-19\tUganda" if "control" in sys.argv else "anonymized\tanonymized"
with staged("--labs", 1) as mesh, contextlib.chdir(mesh.folder):
    Path("pool.mgf").write_text(library(range(3)))
    Path("study.sdrf.tsv").write_text("source name\tcharacteristics[disease]\tcharacteristics[country]\tcomment[data file]\n"
                                      f"control\tnormal\tKenya\tpool.raw\npatient\t{patient}\tpool.raw\n")
    done = mesh.run("deposit", "pool.mgf", "--sdrf", "study.sdrf.tsv", "--lab", "lab-0000", "--json")
    print(done.stdout, done.stderr)
    need("it is saved", done.returncode == 0)
sys.exit(json.loads(done.stdout.splitlines()[-1]).get("context", {}).get("disease") == "normal")
