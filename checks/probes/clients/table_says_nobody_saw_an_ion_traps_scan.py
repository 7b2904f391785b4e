"""`seen` says that no covered lab has seen a spectrum only if its search could have found it.

A lab holds repeats of a real ion trap's scan. The command's table must not deny that. With `control` it gets `--fragment-da 0.5`."""
import gzip

from checks.harness.machine import real_data
from checks.harness.scene import staged
from checks.harness.users import await_count
from checks.harness.verdict import need
from checks.probes.kits.science_kit import CONTROL, conclude, written
from checks.probes.kits.unidentified_runs import curate

path = real_data() / "queries/ltqft_small.mzML.gz"
with staged("--labs", 1) as mesh:
    # Scans 18 and 38 repeat scan 4, so the lab gets all but the first five spectra.
    later = gzip.decompress((real_data() / "queries/ltqft_small.mgf.gz").read_bytes()).decode().split("BEGIN IONS")[6:]
    held = written(mesh.folder / "trap.mgf", ("BEGIN IONS" + each for each in later))
    need("the run is saved", curate(mesh, "deposit", held, "--keep-unidentified", "--skip-invalid").returncode == 0)
    await_count(mesh, "lab-0000", 1)
    shown = mesh.run("seen", path, "--deadline-ms", 20_000, *("--fragment-da", 0.5) * CONTROL).stdout
    need("the table has the scan", parts := [it for it in shown.split("\n\n") if "scan=4" in it.split()])
conclude("no covered lab has seen it" in parts[0] and "the table says that nobody has seen a scan that a lab holds")
