"""LG3. Users' text stays text in a spreadsheet.

A run named `=1+1.mgf` is identified. No row of `psms.pin` may begin with that formula. With `control` the run has a plain name."""
import sys

from checks.harness.scene import staged
from checks.harness.spectra import library
from checks.harness.users import await_count
from checks.harness.verdict import need

with staged("--labs", 1) as mesh:
    need("a receipt", mesh.deposit(0, library(range(1, 21)).encode()) == 201)
    await_count(mesh, "lab-0000", 1)
    (run := mesh.folder / ("plain.mgf" if "control" in sys.argv else "=1+1.mgf")).write_text(library(range(1, 21)))
    done = mesh.run("identify", run, "--output", out := mesh.folder / "results")
    need(f"the run is identified: {done.stderr}", (out / "psms.pin").exists())
    need("it has rows", rows := (out / "psms.pin").read_text().splitlines()[1:])
sys.exit(any(row.startswith("=") for row in rows))
