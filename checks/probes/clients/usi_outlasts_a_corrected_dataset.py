""""A correction takes effect within 10 s." (docs/guide/context.md)

A run is deposited with a mistyped accession and `--publish-usi`, and the curator corrects the dataset. Its hits must not go on citing the wrong
one, unless the command has said so. In the control the accession was right, and another field is corrected."""
import tempfile
import time
from pathlib import Path

from checks.harness.scene import staged
from checks.harness.spectra import peptide_number
from checks.harness.users import hits_of
from checks.harness.verdict import need
from checks.probes.kits.science_kit import CONTROL, conclude
from checks.probes.kits.unidentified_runs import curate, write_run, write_table

with staged("--labs", 1) as mesh, tempfile.TemporaryDirectory() as scratch:
    out = Path(scratch)
    done = curate(mesh, "deposit", write_run(out / "run7.mgf", range(1, 41)), "--identifications", write_table(out / "run7.tsv", range(1, 21)),
                  "--dataset", "PXD000002" if CONTROL else "PXD000001", "--publish-usi")
    need("the run is saved", done.returncode == 0)
    done = curate(mesh, "lab", "context", 1, *(("--tissue", "plasma") if CONTROL else ("--dataset", "PXD000002")))
    is_told = "usi" in (done.stdout + done.stderr).lower()
    need("the correction is confirmed, or says why not", done.returncode == 0 or is_told)
    time.sleep(10)
    hits = hits_of(mesh, peptide_number(7))
need("the run is searched", hits)
print(hits[0].get("usi"))
conclude("PXD000001" in (hits[0].get("usi") or "") and not is_told and "the hit still cites the wrong data set, and the correction did not say so")
