"""JN16. Contract, section 8: "`identify` ignores such hits from any lab." EXACT-7.

Under 0.4.0 a guarded lab has saved a spectrum's peptide, and ten better entries named `X[INFO:n]`. After the upgrade, `identify` must find that peptide in a
`complete` run. With `control` the lab has nine such entries."""
import csv
import json
import os
import sys
import time

from checks.harness.scene import raise_level, staged, upgrade_stopped
from checks.harness.spectra import entry
from checks.harness.users import await_complete
from checks.harness.verdict import need

IONS = [218.1499, 365.2183, 494.2609, 595.3086, 708.3927, 837.4353, 951.4782, 1050.5466, 213.1598, 327.2027, 456.2453]
labelled = lambda peptide, height: entry(peptide, 582.31897, {"mz": IONS, "intensity": [height if nth % 2 else 100 for nth in range(len(IONS))]})

with staged("--labs", 1, "--guarded", binary=os.environ["SPECTRAMESH_OLD"]) as mesh:
    nameless = b"".join(labelled(f"X[INFO:{nth}]", 90 + nth) for nth in range(9 if "control" in sys.argv else 10))
    need("both are saved", mesh.deposit(0, labelled("LVNELTEFAK", 40)) == mesh.deposit(0, nameless) == 201)
    upgrade_stopped(mesh)
    raise_level(mesh)
    await_complete(mesh)
    time.sleep(10)
    (query := mesh.folder / "query.mgf").write_bytes(labelled("A", 100).replace(b"SEQ=A", b"TITLE=query"))
    need(done := mesh.run("identify", query, "-o", mesh.folder / "run"), done.returncode == 0)
    summary = json.loads((mesh.folder / "run/summary.json").read_text())
    need("the run is complete", summary["status"] == "complete")
    print(summary["warnings"], found := [row["peptide"] for row in csv.DictReader(open(mesh.folder / "run/psms.tsv"), delimiter="\t")])
sys.exit(found != ["LVNELTEFAK"])
