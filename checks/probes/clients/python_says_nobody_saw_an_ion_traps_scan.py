"""sightings.md: "A warning counts the spectra that the options cannot match: those of an ion trap without `--fragment-da 0.5`".

A lab holds repeats of a real ion trap's scan. Python's `seen` gets that run from pyteomics, whose dictionaries name the analyser. It must find the lab,
or warn. With `control` it gets the file's path. It needs the Python package."""
import gzip
import warnings

import spectramesh
from pyteomics import mzml

from checks.harness.machine import real_data
from checks.harness.scene import staged
from checks.harness.users import await_count
from checks.harness.verdict import need
from checks.probes.kits.science_kit import CONTROL, conclude, written
from checks.probes.kits.unidentified_runs import curate

path = real_data() / "queries/ltqft_small.mzML.gz"
with gzip.open(path) as file:
    scans = list(mzml.MzML(file))
with staged("--labs", 1) as mesh, warnings.catch_warnings(record=True) as warned:
    warnings.simplefilter("always")
    # Scans 18 and 38 repeat scan 4, so the lab gets all but the first five spectra.
    later = gzip.decompress((real_data() / "queries/ltqft_small.mgf.gz").read_bytes()).decode().split("BEGIN IONS")[6:]
    held = written(mesh.folder / "trap.mgf", ("BEGIN IONS" + each for each in later))
    need("the run is saved", curate(mesh, "deposit", held, "--keep-unidentified", "--skip-invalid").returncode == 0)
    await_count(mesh, "lab-0000", 1)
    client = spectramesh.Client.from_mesh(mesh.folder)
    is_seen = lambda **options: any(it.sightings for it in client.seen(path if CONTROL else scans, **options) if it.id.endswith("scan=4"))
    need("the lab has the spectrum", is_seen(fragment_da=0.5))
    was_seen = is_seen()
    print(scans[3]["scanList"]["scan"][0].get("filter string"), "| seen:", was_seen, "| warnings:", said := [str(it.message) for it in warned])
conclude(not was_seen and not any("ion trap" in it for it in said) and "an ion trap's scan is unseen with no warning")
