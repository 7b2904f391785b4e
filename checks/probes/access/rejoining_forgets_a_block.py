"""access.md: "Move the file when its place changes, with that setting or with the certificate. The node does not start without it."

A lab that blocks a researcher loses the disk with its keys, and keeps its data disk. It joins again with the same folders. With CONTROL=1 it gives another `--dir`."""
import os, shutil
from checks.harness.manual_mesh import founded
from checks.harness.operated_mesh import OperatedMesh
from checks.harness.verdict import judge, need, until, within


def the_blocked_researcher_gets_no_hit():
    with founded(OperatedMesh) as mesh:
        mesh.join("hill", "hill", "--data-dir", "disk")
        mesh.deposit("hill", 1)
        need("the block", mesh.at_lab("hill", "/v1/policy", b'{"researchers": {"ada": "blocked"}}', "PATCH")[0] == 200)
        mesh.stop("hill")
        shutil.rmtree(mesh.folder / "hill")
        mesh.invite("hill", replace=True)
        folder = "other" if os.environ.get("CONTROL") else "hill"
        until("the lab joins again", lambda: mesh.try_to_join("hill", "--data-dir", "disk", folder=folder).returncode == 0)
        mesh.start(folder)
        if within(10, lambda: mesh.search([1])[2].get(1)):
            return f"the answer is {mesh.search([1])}"


judge(the_blocked_researcher_gets_no_hit)
