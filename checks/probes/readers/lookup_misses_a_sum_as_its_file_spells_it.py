"""LOOKUP-1, FILE-6: a look-up gives each covered lab's exact count, and every spelling of a known modification gives one peptide.
A library has `K[+458.3259]DEFTYR`, two TMT labels. A look-up of that very text is `complete`, and finds nothing. With `control`, one label is on the lysine."""
import json
import sys

from checks.harness.scene import staged
from checks.harness.spectra import PROTON, RESIDUES, WATER, entry
from checks.harness.users import await_count
from checks.harness.verdict import need

SHIFT = 229.1629 if "control" in sys.argv else 458.3259
TEXT, MZ = f"K[+{SHIFT}]DEFTYR", (sum(RESIDUES[it] for it in "KDEFTYR") + WATER + SHIFT) / 2 + PROTON
with staged("--labs", 1) as mesh:
    need("it is saved", mesh.deposit(0, entry(TEXT, MZ)) == 201)
    await_count(mesh, "lab-0000", 1)
    done = mesh.run("lookup", TEXT, "--json", "--deadline-ms", 5000)
    print(done.returncode, done.stdout, done.stderr)
    need("it is complete", json.loads(done.stdout.splitlines()[0])["status"] == "complete")
sys.exit(not json.loads(done.stdout.splitlines()[0])["labs"])
