"""context.md: "A node with an old or empty disk gets its contexts back" from the directory, whose copy is "encrypted like a file's name". "An old script
cannot undo a correction."

A lab gets a new key, as operating.md says, and runs well with it. Later it loses its data disk, keeps its key, and is restored from a backup of log/.
The contexts must come back, as the names do. With the argument `control` the key stays the same."""
import json
import shutil
import sys
import time

from checks.harness.client import call
from checks.harness.folders import copy_folder
from checks.harness.manual_mesh import founded
from checks.harness.operated_mesh import OperatedMesh
from checks.harness.spectra import library, peptide_number, spectrum_of
from checks.harness.verdict import need, until, within

CORRECTED = {"tissue": "serum"}


def script(mesh):
    status, receipt = mesh.at_lab("hill", "/v1/deposits?name=run.mgf&tissue=plasma&disease=Ebola", library([1]).encode())
    return status in (200, 201) and receipt


def row(mesh):
    return until("a list", lambda: (mesh.at_lab("hill", "/v1/deposits")[1] or {}).get("deposits"))[0]


def search(mesh):
    body = json.dumps({"spectra": [spectrum_of(peptide_number(1))], "where": {"tissue": ["serum"]}}).encode()
    return call(f"http://{mesh.http['gateway-0']}/v1/search", mesh.token, body)[1] or {}


with founded(OperatedMesh) as mesh:
    mesh.join("hill", "hill", "--data-dir", "disk")
    until("the deposit", lambda: script(mesh))
    need("the correction", mesh.at_lab("hill", "/v1/deposits/1/context", json.dumps(CORRECTED).encode(), "PUT")[0] == 200)
    if "control" not in sys.argv:
        mesh.admin("revoke-certificate", "hill")
        mesh.join("hill", "hill", start=False)
    mesh.restart("hill")
    until("the lab answers a filter", lambda: search(mesh).get("deposits"))
    time.sleep(40)
    need("the lab is well, and has the context", mesh.health("hill") == 200 and row(mesh)["context"] == CORRECTED)

    mesh.stop("hill")
    shutil.move(mesh.folder / "disk/log", mesh.folder / "backup")
    shutil.rmtree(mesh.folder / "disk")
    copy_folder(mesh.folder / "backup", mesh.folder / "disk/log")
    mesh.start("hill")
    until("the deposit is searched again", lambda: mesh.search([1])[2].get(1))
    is_back = within(35, lambda: search(mesh).get("deposits") == {"hill": {"1": CORRECTED}})
    print(f"the list has {row(mesh)}\n/healthz gives {mesh.health('hill')}, and a search with a filter {search(mesh).get('coverage')}")
    after_script = until("the file is sent again", lambda: script(mesh))["context"]
    print("after the old script has run again, the context is", after_script)
sys.exit(not is_back or after_script != CORRECTED)
