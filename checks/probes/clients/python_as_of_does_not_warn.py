"""searching.md: `--as-of` "warns that the hits may differ ... if a lab has left the mesh or retired a deposit since". python/README.md: `as_of=earlier`
"repeats an earlier answer's search". After a lab has left, Python's `as_of` gives other hits, `complete`, with no warning and no word of that lab in the
coverage. It is silent after a withdrawal too. The command warns of both. With `control`, nothing is taken away."""
import sys
import tempfile
import warnings
from pathlib import Path

import spectramesh

from checks.harness.scene import staged
from checks.harness.spectra import library, mgf, peptide_number
from checks.harness.users import await_count, hits_of
from checks.harness.verdict import need, until

is_silent = False
with staged("--labs", 3) as mesh, tempfile.TemporaryDirectory() as scratch:
    query, saved = Path(scratch, "run.mgf"), Path(scratch, "earlier.json")
    query.write_text("".join(mgf(peptide_number(number), TITLE=number) for number in range(3)))
    for lab in range(3):
        need("a deposit is saved", mesh.deposit(lab, library([lab]).encode()) == 201)
        await_count(mesh, f"lab-000{lab}", 1)
    client = spectramesh.Client.from_mesh(mesh.folder)
    for lab, removal in enumerate([["leave"], ["withdraw", 1]]):
        earlier = client.search(query, deadline_ms=5000)
        need("the earlier searches are complete", earlier.coverage.complete and mesh.run("search", query, "-o", saved, "--require-complete").returncode == 0)
        if "control" not in sys.argv:
            need("the removal is confirmed", mesh.run(*removal, "--yes", "--lab", f"lab-000{lab}").returncode == 0)
            until("the hits stop", lambda lab=lab: not hits_of(mesh, peptide_number(lab)))
        with warnings.catch_warnings(record=True, action="always") as heard:
            again = client.search(query, as_of=earlier)
        differs = [it.hits for it in again] != [it.hits for it in earlier]
        print(f"{removal[0]}: the hits differ: {differs}; {again.coverage}; warnings: {[str(it.message) for it in heard]}")
        print("  the command:", [line for line in mesh.run("search", query, "--as-of", saved).stderr.splitlines() if "warning" in line])
        is_silent |= differs != bool(heard)
sys.exit(is_silent)
