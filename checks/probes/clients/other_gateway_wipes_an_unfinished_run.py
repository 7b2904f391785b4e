"""IDENT-4, identifying.md: run it again, and "it searches only the rest". Only "a change to the files, the token or the search's options starts afresh".
A run stops at the end of its budget, with 300 of 400 spectra done. The lab grants enough for the rest. The researcher repeats the command with the same two
gateways in the other order. The checkpoint is erased in silence, and 100 matches are left of 300. With `control`, the order stays."""
import contextlib
import json
import sys
from pathlib import Path

from checks.harness.launcher import run
from checks.harness.scene import staged
from checks.harness.spectra import library, mgf, peptide_number
from checks.harness.users import await_count
from checks.harness.verdict import need


def identify(urls):
    done = run("identify", "run.mgf", "-o", "out", "--require-complete", "--parallel", 1, "--json", "--url", ",".join(urls), "--token", mesh.token(0))
    print("exit", done.returncode, done.stderr)
    return done.returncode, json.loads(done.stdout)["confident_spectra"]


with staged("--labs", 1, "--guarded", "--set", "lab.daily_budget=650") as mesh, contextlib.chdir(mesh.folder):
    need("the library is saved", mesh.deposit(0, library(range(400)).encode()) == 201)
    await_count(mesh, "lab-0000", 1)
    Path("run.mgf").write_text("".join(mgf(peptide_number(n), TITLE=f"spectrum {n}") for n in range(400)))
    gateways = mesh.layout["gateways"]
    need("the budget ends after 300 spectra", identify(gateways) == (3, 300))
    need("the lab grants the rest", mesh.run("policy", "budget", 850, "--lab", "lab-0000").returncode == 0)
    outcome = identify(gateways if "control" in sys.argv else gateways[::-1])
sys.exit(outcome != (0, 400))
