"""upgrading.md: `seen` says that a gateway of the release in SPECTRAMESH_LAST must be upgraded."""
import os

from checks.harness.scene import staged
from checks.harness.verdict import need
from checks.probes.kits.unidentified_runs import write_run

need("SPECTRAMESH_LAST names the binary of 0.4.0", LAST := os.environ.get("SPECTRAMESH_LAST"))

with staged("--labs", 1, binary=LAST) as mesh:
    done = mesh.run("seen", write_run(mesh.folder / "a.mgf", range(1, 4)))
    assert done.returncode != 0 and "knows no sightings" in done.stderr and "upgrade it" in done.stderr, done.stderr
