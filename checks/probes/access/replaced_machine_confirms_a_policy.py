"""P57. access.md: "When the command succeeds, all the lab's nodes have saved the change, and it is in force."

A lab that admits only listed researchers moves to a new machine. The old one still runs, and knows that it is revoked. A curator whose
SPECTRAMESH_URL still names it takes bo off the list. With `control`, the command goes to the new machine.
"""

import os
import shutil
import sys
import time

from checks.harness.folders import copy_folder
from checks.harness.launcher import run
from checks.harness.manual_mesh import founded
from checks.harness.operated_mesh import OperatedMesh
from checks.harness.verdict import until

with founded(OperatedMesh) as mesh:
    def policy(node, *words):
        curator = os.environ | {"SPECTRAMESH_URL": f"http://{mesh.http[node]}", "SPECTRAMESH_TOKEN": mesh.curators[node]}
        return run("policy", *words, env=curator)

    mesh.join("hill")
    mesh.deposit("hill", 1)
    token = mesh.admin("add-researcher", "bo")
    until("the list is saved", lambda: policy("hill", "allow", "ada", "bo").returncode == policy("hill", "block", "--everyone").returncode == 0)

    mesh.admin("revoke-certificate", "hill")
    mesh.invite("hill")
    until("the new machine joins", lambda: mesh.try_to_join("hill", folder="new").returncode == 0)
    copy_folder(mesh.folder / "hill/data/log", mesh.folder / "new/data/log")
    shutil.copy(mesh.folder / "hill/policy.toml", mesh.folder / "new")
    mesh.start("new")
    until("the old machine knows", lambda: "revoked" in str(mesh.at_lab("hill", "/healthz")))
    until("the new one answers bo", lambda: mesh.search([1], token=token)[2].get(1))

    done = policy("new" if "control" in sys.argv else "hill", "remove", "bo")
    time.sleep(10)
    answer = mesh.search([1], token=token)
    print(f"policy remove bo: exit {done.returncode}, warnings {done.stderr!r}; bo's search 10 s later: {answer}")
    sys.exit(done.returncode == 0 and bool(answer[2].get(1)))
