"""unidentified.md: "`lab entry` ... From a hit back to its scan", and with `--dataset PXD000001 --publish-usi` "their hits then carry USIs such as
`mzspec:PXD000001:run7:scan:5120`. The run is the one that the spectrum's title names, or else the file."

run7.mgf has the titles that SCIEX's converter and pParse write. Each hit's USI, and `lab entry`, must name the run `run7`.
With `control` the titles are those of msconvert."""
import json
import sys

from checks.harness.scene import staged
from checks.harness.spectra import mgf, peptide_number, spectrum_of
from checks.harness.users import await_count
from checks.harness.verdict import need
from checks.probes.kits.unidentified_runs import curate, write_table

titles = {17: 'Locus:1.1.1.2345.2 File:"run7.wiff"', 18: "run7.18.18.2.0.dta", 19: "run7.19.19.2.1.dta"}
if "control" in sys.argv:
    titles = {scan: f'run7.{scan}.{scan}.2 File:"run7.raw", NativeID:"controllerType=0 controllerNumber=1 scan={scan}"' for scan in titles}
with staged("--labs", 1) as mesh:
    (run := mesh.folder / "run7.mgf").write_text("".join(mgf(peptide_number(scan), TITLE=title, SCANS=scan) for scan, title in titles.items()))
    table = write_table(mesh.folder / "run7.tsv", titles)
    need("the run is saved", curate(mesh, "deposit", run, "--identifications", table, "--dataset", "PXD000001", "--publish-usi").returncode == 0)
    await_count(mesh, "lab-0000", 1)
    wrong = 0
    for scan, title in titles.items():
        hit = mesh.search([spectrum_of(peptide_number(scan))], deadline_ms=5000)[1]["results"][0]["hits"][0]
        entry = json.loads(mesh.run("lab", "entry", hit["deposit"], hit["index"], "--json", "--lab", "lab-0000").stdout)
        print(f"{title}\n  USI {hit.get('usi')}, and `lab entry` gives the run {entry['run']}")
        wrong += entry["run"] != "run7" or not hit.get("usi", "").startswith("mzspec:PXD000001:run7:")
sys.exit(bool(wrong))
