""""Sightings list every lab that has a spectrum like yours." (docs/guide/sightings.md)

A whole run has a scan whose precursor was picked on the third isotope peak. It is seen until the run gets its labels, which Comet's default
`isotope_error = 3` gives. In the control the precursor is on the second."""
import tempfile
import time
from pathlib import Path

from checks.harness.scene import staged
from checks.harness.spectra import mgf, peptide_number, spectrum_of
from checks.harness.users import await_count
from checks.harness.verdict import need
from checks.probes.kits.science_kit import CONTROL, ISOTOPE, conclude, written
from checks.probes.kits.unidentified_runs import curate, printed, sightings, write_table

query = spectrum_of(peptide_number(7))
query["precursor_mz"] += (2 if CONTROL else 3) * ISOTOPE / 2

with staged("--labs", 1) as mesh, tempfile.TemporaryDirectory() as scratch:
    out = Path(scratch)
    run = written(
        out / "run7.mgf", (mgf(peptide_number(scan), SCANS=scan, **({"PEPMASS": query["precursor_mz"]} if scan == 7 else {})) for scan in range(1, 41))
    )
    need("the run is saved", curate(mesh, "deposit", run, "--keep-unidentified").returncode == 0)
    await_count(mesh, "lab-0000", 1)
    need("the scan is seen before it has a label", sightings(mesh, [query])[0])
    receipt = printed(mesh, "deposit", run, "--identifications", write_table(out / "run7.tsv", range(1, 21)), "--keep-unidentified", "--replace")
    need("the run is labelled", receipt["spectra"] == 40 and receipt["unidentified"] < 40)
    time.sleep(10)
    (rows,) = sightings(mesh, [query])
print(rows)
conclude(not rows and "no lab has seen the very scan that the lab holds")
