"""promises.md: a saved deposit is found, and `status` and `lab doctor` name what a lab must mend.
Release 0.2.0 saved a match at the isotope peak that the instrument had picked. After the upgrade, a `complete` search at the peptide's own m/z still misses it,
and neither command says to replace the deposit. It passes if the entry is found, or if both say so. SPECTRAMESH_OLD names the binary of 0.2.0.
With `control`, today's binary makes the deposit."""
import os
import subprocess
import sys
import tempfile

from checks.harness.machine import BINARY
from checks.harness.scene import staged
from checks.harness.spectra import mgf, spectrum_of
from checks.harness.users import await_count, hits_of
from checks.harness.verdict import need, until
from checks.probes.kits.diagnosis_kit import Patient

LIGHT, HEAVY = "AEFVEVTK", "LVNELTEFAK"
earlier = BINARY if "control" in sys.argv else os.environ["SPECTRAMESH_OLD"]
with tempfile.TemporaryDirectory() as folder:
    with staged("--labs", 1, folder=folder, binary=earlier) as mesh:
        (run := mesh.folder / "run.mgf").write_text(mgf(LIGHT, SCANS=1) + mgf(HEAVY, SCANS=2, PEPMASS=spectrum_of(HEAVY)["precursor_mz"] + 1.003355 / 2))
        (table := mesh.folder / "psms.tsv").write_text(f"scan\tpeptide\tq-value\n1\t{LIGHT}\t0\n2\t{HEAVY}\t0\n")
        need("the run is saved", subprocess.run([earlier, "deposit", run, "--identifications", table, "--lab", "lab-0000", "--mesh", folder]).returncode == 0)
    with staged(folder=folder) as mesh:
        await_count(mesh, "lab-0000", 1)
        until("the other entry is found", lambda: hits_of(mesh, LIGHT))
        found = hits_of(mesh, HEAVY)
        said = [done.stdout + done.stderr for done in (mesh.run("status"), Patient(mesh, mesh.nodes("lab")[0]).doctor())]
print("the entry's hits:", found, *said, sep="\n")
sys.exit(not found and not all("--replace" in text for text in said))
