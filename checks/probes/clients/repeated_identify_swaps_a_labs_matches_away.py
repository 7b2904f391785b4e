"""IDENT-4, GEN-1. `identify --require-complete` lacks a lab that is down, exits with 3, and advises the same command. It has 200 identified matches from
another lab. The lab returns. The repeat asks all labs again, and the first one now declines, since the first try has used its budget. The new answers replace
the old ones, in the tables and in the checkpoint, though every lab has now answered every batch. With `control`, the budget lasts for two whole runs."""
import contextlib
import json
import sys
from pathlib import Path

from checks.harness.scene import staged, stop
from checks.harness.spectra import library, mgf, peptide_number, spectrum_of
from checks.harness.users import await_count
from checks.harness.verdict import need, until


def identify():
    done = mesh.run("identify", "run.mgf", "-o", "out", "--require-complete", "--time-limit", 1, "--json")
    print("exit", done.returncode, done.stderr)
    return done.returncode, json.loads(done.stdout)["identified_spectra"]


budget = 1000 if "control" in sys.argv else 550
with staged("--labs", 2, "--guarded", "--set", f"lab.daily_budget={budget}") as mesh, contextlib.chdir(mesh.folder):
    for lab, numbers in enumerate([range(200), [0, 199]]):
        need("a library is saved", mesh.deposit(lab, library(numbers).encode()) == 201)
        await_count(mesh, f"lab-000{lab}", 1)
    Path("run.mgf").write_text("".join(mgf(peptide_number(n), TITLE=f"spectrum {n}") for n in range(200)))
    stop(mesh, mesh.node("lab-0001"))
    need("the first try lacks a lab, and identifies all", identify() == (3, 200))
    mesh.restart(mesh.node("lab-0001"))
    until("the lab is back", lambda: mesh.search([spectrum_of(peptide_number(0))], researcher=1)[1].get("status") == "complete")
    _, identified = identify()
sys.exit(identified < 200)
