"""identifying.md: a hit that names no peptide is ignored. 0.4.0 took such entries, and a lab may still hold them.

One lab has a spectrum's peptide. Another has ten better entries named `X[INFO:n]`, which fill the ten hits. The match must still be confident,
for the command and for the endpoint.
With `control` it has nine.
"""
import json
import os
import time

from checks.harness.client import call
from checks.harness.scene import staged, upgrade_stopped
from checks.harness.users import await_complete
from checks.harness.verdict import need
from checks.probes.kits.science_kit import CONTROL, block, conclude, identify, only, table, written

IONS = [218.1499, 365.2183, 494.2609, 595.3086, 708.3927, 837.4353, 951.4782, 1050.5466, 213.1598, 327.2027, 456.2453]


def spectrum(title, height):
    return block(title, 582.31897, 2, [(mz, height if nth % 2 else 100) for nth, mz in enumerate(IONS)])


def labelled(peptide, height):
    return spectrum(peptide, height).replace("CHARGE=", f"SEQ={peptide}\nCHARGE=").encode()


with staged("--labs", 2, binary=os.environ["SPECTRAMESH_OLD"]) as mesh:
    nameless = b"".join(labelled(f"X[INFO:{nth}]", 90 + nth) for nth in range(9 if CONTROL else 10))
    need("both are saved", mesh.deposit(0, labelled("LVNELTEFAK", 40)) == mesh.deposit(1, nameless) == 201)
    upgrade_stopped(mesh)
    await_complete(mesh)
    time.sleep(10)
    summary = identify(mesh, mesh.folder / "run", written(mesh.folder / "query.mgf", [spectrum("query", 100)]))
    need("a warning names the lab", any("no peptide were ignored at lab-0001." in warning for warning in summary["warnings"]))
    query = {"precursor_mz": 582.31897, "charge": 2, "mz": IONS, "intensity": [100] * len(IONS)}
    status, searched = mesh.search([query], deadline_ms=5000)
    labels = [hit["peptide"] for hit in searched["results"][0]["hits"]]
    need("a search has every entry", status == 200 and sum(label.startswith("X[") for label in labels) == (9 if CONTROL else 10))
    request = json.dumps({"spectra": [query], "deadline_ms": 5000}).encode()
    status, answer = call(mesh.layout["gateways"][-1] + "/v1/identify", mesh.token(0), request)
    need("the endpoint answers", status == 200 and answer["status"] == "complete")
    conclude((not only("confident", table(mesh.folder / "run/psms.tsv")) and "the command loses the match")
             or (answer["assessments"][0]["verdict"] != "confident" and "the endpoint loses the match"))
