"""PRIV-2. "A blocked researcher learns nothing of a lab's bins or contexts, not even from the coverage."

`policy block ada` exits with 0. The lab's machine is restored from before that, and knows that it has lost changes. Ada's coverage must be the same where
the lab has a precursor and where it has none. With `control` the node only restarts."""
import json
import shutil
import sys
import time

from checks.harness.client import call
from checks.harness.folders import copy_folder
from checks.harness.manual_mesh import founded
from checks.harness.operated_mesh import OperatedMesh
from checks.harness.spectra import peptide_number, spectrum_of
from checks.harness.verdict import need, unstaged, until

CONTROL = "control" in sys.argv
sys.excepthook = lambda *error: unstaged(repr(error[1]))
with founded(OperatedMesh) as mesh:
    def missing(shift):
        spectrum = spectrum_of(peptide_number(1))
        body = {"spectra": [spectrum | {"precursor_mz": spectrum["precursor_mz"] + shift}], "deadline_ms": 2000}
        return call(f"http://{mesh.http['gateway-0']}/v1/search", mesh.token, json.dumps(body).encode(), timeout=5)[1]["coverage"]["missing"]

    mesh.join("hill")
    mesh.deposit("hill", 1)
    mesh.stop("hill")
    copy_folder(mesh.folder / "hill", mesh.folder / "copy")
    mesh.start("hill")
    until("ada gets the hit", lambda: mesh.search([1])[2].get(1))
    until("the block", lambda: mesh.run("policy", "block", "ada", "--url", f"http://{mesh.http['hill']}", "--token", mesh.curators["hill"]).returncode == 0)
    need("the block hides the bins", missing(0) == missing(200) == {"hill": "declined"})
    mesh.stop("hill")
    time.sleep(3)
    print("while the node is down:", missing(0), missing(200))
    if not CONTROL:
        shutil.rmtree(mesh.folder / "hill")
        copy_folder(mesh.folder / "copy", mesh.folder / "hill")
    mesh.start("hill")
    time.sleep(12)
    need("the node knows of its loss", CONTROL or mesh.at_lab("hill", "/v1/policy")[1].get("lost_changes"))
    at_a_precursor, elsewhere = missing(0), missing(200)
    print(f"missing at a precursor: {at_a_precursor}, and elsewhere: {elsewhere}")
    sys.exit(at_a_precursor != elsewhere)
