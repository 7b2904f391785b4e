""""Depositing a file again gives it a context only if it has never had one. So an old script cannot undo a correction." (docs/guide/context.md)

`lab watch --keep-unidentified --disease Ebola` deposits a run, and the curator removes the disease. Then the run's table comes.
The control makes the correction after the table has come."""
import tempfile
import time
from pathlib import Path

from checks.harness.scene import staged
from checks.harness.spectra import peptide_number, spectrum_of
from checks.harness.users import listed
from checks.harness.verdict import need
from checks.probes.kits.science_kit import CONTROL, conclude
from checks.probes.kits.unidentified_runs import curate, sightings, write_run, write_table

with staged("--labs", 1) as mesh, tempfile.TemporaryDirectory() as scratch:
    folder = Path(scratch)

    def watch():
        done = curate(mesh, "lab", "watch", folder, "--keep-unidentified", "--once", "--settle", 1, "--disease", "Ebola", "--country", "Kenya")
        need("lab watch deposits the run", done.returncode == 0)

    def correct():
        (live,) = [row["deposit"] for row in listed(mesh) if not row["withdrawn"]]
        need("the correction is confirmed", curate(mesh, "lab", "context", live, "--disease", "", "--country", "Uganda").returncode == 0)

    write_run(folder / "run7.mgf", range(1, 41))
    watch()
    CONTROL or correct()
    write_table(folder / "run7.tsv", range(1, 21))
    watch()
    CONTROL and correct()
    time.sleep(10)
    (live,) = [row for row in listed(mesh) if not row["withdrawn"]]
    need("the run is labelled and seen", live["unidentified"] == 20 and sightings(mesh, [spectrum_of(peptide_number(31))])[0])
    shown = mesh.run("seen", write_run(folder / "query.txt", [31])).stdout
    print(shown)
conclude(
    live["context"] != {"country": "Uganda"} and f"the context is {live['context']} again", "Ebola" in shown and "researchers read the disease that was removed"
)
