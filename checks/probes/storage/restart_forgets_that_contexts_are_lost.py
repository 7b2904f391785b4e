"""P51. context.md: "If a node knows that it lacks one, [...] the node answers no search with a filter until you give that context again."

A lab gets a new machine by the guide, and knows that it lacks a context. Later it is down while the directory is restored.
With `control`, it keeps running through that restore.
"""

import json
import sys
import time

from checks.harness.client import call
from checks.harness.folders import copy_folder
from checks.harness.manual_mesh import founded
from checks.harness.operated_mesh import OperatedMesh
from checks.harness.spectra import library, peptide_number, spectrum_of
from checks.harness.verdict import until, within

with founded(OperatedMesh) as mesh:
    def from_kenya():
        body = {"spectra": [spectrum_of(peptide_number(1))], "where": {"country": ["Kenya"]}, "deadline_ms": 2000}
        status, answer = call(f"http://{mesh.http['gateway-0']}/v1/search", mesh.token, json.dumps(body).encode())
        return (answer["coverage"]["covered"], len(answer["results"][0]["hits"])) if status == 200 else None

    mesh.join("hill")
    mesh.until_healthy("hill")
    mesh.back_up()
    until("a receipt", lambda: mesh.at_lab("hill", "/v1/deposits?name=a.mgf&country=Kenya", library([1]).encode())[0] in (200, 201))
    until("the filter finds it", lambda: from_kenya() == ({"hill": 1}, 1))

    mesh.stop("hill")
    (mesh.folder / "hill").rename(mesh.folder / "lost")
    mesh.invite("hill", replace="--replace" in mesh.run("admin", "invite", "--help").stdout)
    until("the new machine joins", lambda: mesh.try_to_join("hill").returncode == 0)
    copy_folder(mesh.folder / "lost/data/log", mesh.folder / "hill/data/log")
    mesh.start("hill")
    until("the deposit is back", lambda: mesh.search([1])[2] == {1: [("hill", 1)]})
    time.sleep(5)
    print("on the new machine:", from_kenya(), mesh.at_lab("hill", "/healthz"))

    down = [] if "control" in sys.argv else ["hill"]
    mesh.stop(*down)
    mesh.restore_directory()
    mesh.start(*down)
    until("the lab is back", lambda: mesh.search([1])[2] == {1: [("hill", 1)]})
    is_wrong = within(10, lambda: from_kenya() == ({"hill": 1}, 0))
    print("after the restore (covered, hits):", from_kenya(), mesh.at_lab("hill", "/healthz"))
    sys.exit(is_wrong)
