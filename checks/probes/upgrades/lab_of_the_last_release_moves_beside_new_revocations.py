"""upgrading.md: labs may stay on the last release. The leading replica is revoked, so every later record comes with two seals. A lab of that release
(SPECTRAMESH_OLD) then moves with its own `join`, and must deposit and be searched. Its old machine must not."""
import json
import os
import sys

from checks.harness.folders import copy_folder
from checks.harness.manual_mesh import founded
from checks.harness.operated_mesh import OperatedMesh
from checks.harness.verdict import need, until, within

with founded(OperatedMesh) as mesh:
    def join_and_start(folder):
        own, mesh.binary = mesh.binary, os.environ["SPECTRAMESH_OLD"]
        until(f"{folder} joins", lambda: mesh.try_to_join("hill", folder=folder).returncode == 0)
        mesh.start(folder)
        mesh.binary = own

    mesh.invite("hill")
    join_and_start("hill")
    mesh.deposit("hill", 1)
    states = [replica["state"] for replica in json.loads(mesh.run("status", "--json").stdout)["directory"]]
    need("a leader", "leading" in states)
    revoked = mesh.run("admin", "revoke-certificate", leader := mesh.replicas[states.index("leading")])
    print("revoking the leader exits with", revoked.returncode, revoked.stderr)
    has_new_key = any("add a key that seals" in mesh.log(replica) for replica in mesh.replicas if replica != leader)

    mesh.stop("hill")
    mesh.invite("hill", replace=True)
    copy_folder(mesh.folder / "hill/data", mesh.folder / "new/data")
    join_and_start("new")
    mesh.deposit("new", 2)
    is_searched = within(12, lambda: all(mesh.search([1, 2])[2].values()))
    mesh.stop("new")
    mesh.start("hill")
    speaks = within(8, lambda: mesh.search([1])[2].get(1))
    print(f"a key was added: {has_new_key}; the new machine is searched: {is_searched}; the old one gives: {speaks}")
    sys.exit(bool(revoked.returncode or not has_new_key or not is_searched or speaks))
