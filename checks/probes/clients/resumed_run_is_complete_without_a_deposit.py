"""BRIEF-2, FRESH-3, identifying.md: "A deposit that was added meanwhile is searched only by the later batches, and summary.json then has uneven_coverage".
`identify` fails after its last batch, at a FASTA file that was cut in its download. A lab joins and deposits, and so does an old one. Over 10 s later the
researcher repeats the command with the whole file. It says `complete` and even, lacks both deposits, and has the new lab in neither list. With `control`, the
first try ends well."""
import contextlib
import gzip
import json
import sys
import time
from pathlib import Path

from checks.harness.scene import staged
from checks.harness.spectra import library, mgf, peptide_number
from checks.harness.users import await_count, join_lab
from checks.harness.verdict import need

with staged("--labs", 1) as mesh, contextlib.chdir(mesh.folder):
    identify = lambda: mesh.run("identify", "run.mgf", "--fasta", "proteins.fasta.gz", "-o", "out", "--require-complete", "--json")
    need("the library is saved", mesh.deposit(0, library(range(150)).encode()) == 201)
    await_count(mesh, "lab-0000", 1)
    Path("run.mgf").write_text("".join(mgf(peptide_number(n), TITLE=f"spectrum {n}") for n in range(250)))
    whole = gzip.compress("".join(f">P{n}\n{peptide_number(n)}\n" for n in range(9000)).encode())
    Path("proteins.fasta.gz").write_bytes(whole if "control" in sys.argv else whole[:-500])
    need("the first try ends as planned", identify().returncode == ("control" not in sys.argv))
    Path("proteins.fasta.gz").write_bytes(whole)
    need("more is saved", mesh.deposit(0, library(range(150, 200)).encode()) == 201)
    join_lab(mesh, "hill-lab", mesh.folder)(library(range(200, 250)))
    await_count(mesh, "hill-lab", 1)
    time.sleep(10)
    need("the second try writes its files", (done := identify()).returncode in (0, 3))
    summary = json.loads(done.stdout)
    print(done.stderr, summary["status"], summary["coverage"], "uneven:", summary.get("uneven_coverage"))
sys.exit(summary["status"] == "complete" and not summary.get("uneven_coverage") and summary["coverage"]["covered"] != {"hill-lab": 1, "lab-0000": 2})
