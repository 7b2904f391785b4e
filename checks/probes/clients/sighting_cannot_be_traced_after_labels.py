""""A hit or a sighting names a deposit and an index. Its lab's curator can look that up." (docs/guide/unidentified.md)

A researcher is told "1 / 30", and the run gets its labels before the curator looks. `lab entry` must give the scan, or name the deposit that has it now.
In the control the run gets no labels."""
import re
import tempfile
from pathlib import Path

from checks.harness.scene import staged
from checks.harness.verdict import need
from checks.probes.kits.science_kit import CONTROL, conclude
from checks.probes.kits.unidentified_runs import curate, write_run, write_table

with staged("--labs", 1) as mesh, tempfile.TemporaryDirectory() as scratch:
    out = Path(scratch)
    run = write_run(out / "run7.mgf", range(1, 41))
    need("the run is saved", curate(mesh, "deposit", run, "--keep-unidentified").returncode == 0)
    if not CONTROL:
        done = curate(mesh, "deposit", run, "--identifications", write_table(out / "run7.tsv", range(1, 21)), "--keep-unidentified", "--replace")
        need("the run is labelled", done.returncode == 0)
    done = curate(mesh, "lab", "entry", 1, 30)
    curate(mesh, "lab", "deposits")
conclude(done.returncode and not re.search(r"\b2\b", done.stderr) and "lab entry names neither the scan nor the replacement")
