"""guide/watching.md: `status` "exits with 2 if any is in trouble", and `status --lab` exits "with 2 if they find anything".

A lab's machine is lost, with its key. The lab joins again and restores `log/`, so its contexts cannot be read. Its own `/healthz` gives 503, and it is
missing from every search with a filter until somebody acts. `status --lab` must say so. With `control`, the key is kept."""
import json
import shutil
import sys
import time

from checks.harness.client import call
from checks.harness.folders import copy_folder
from checks.harness.manual_mesh import founded
from checks.harness.operated_mesh import OperatedMesh
from checks.harness.spectra import library, peptide_number, spectrum_of
from checks.harness.verdict import until

with founded(OperatedMesh) as mesh:
    def missing():
        body = {"spectra": [spectrum_of(peptide_number(1))], "where": {"country": ["Kenya"]}, "deadline_ms": 2000}
        return until("an answer", lambda: (call(f"http://{mesh.http['gateway-0']}/v1/search", mesh.token, json.dumps(body).encode())[1] or {}).get("coverage"))[
            "missing"
        ]

    mesh.join("hill")
    until("a receipt", lambda: mesh.at_lab("hill", "/v1/deposits?name=a.mgf&country=Kenya", library([1]).encode())[0] in (200, 201))
    until("all is well", lambda: not missing() and mesh.run("status", "--lab", "hill").returncode == 0)

    home = mesh.folder / "hill"
    copy_folder(home / "data/log", mesh.folder / "log")
    mesh.stop("hill")
    shutil.rmtree(home / "data")
    if "control" not in sys.argv[1:]:
        shutil.rmtree(home)
        mesh.admin("revoke-certificate", "hill")
        mesh.join("hill", start=False)
    copy_folder(mesh.folder / "log", home / "data/log")
    mesh.start("hill")
    until("the deposit is back", lambda: mesh.search([1])[2] == {1: [("hill", 1)]})
    time.sleep(20)

    lacks, told = missing(), mesh.run("status", "--lab", "hill")
    print(f"missing with a filter: {lacks}; /healthz: {mesh.health('hill')}; status: {mesh.run('status').returncode}; "
          f"status --lab: {told.returncode}, {told.stdout.splitlines()[0]}")
    sys.exit(bool(lacks) != (told.returncode == 2))
