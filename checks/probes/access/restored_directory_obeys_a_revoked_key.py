"""A revoked key "is shut out within 10 s ... That outlasts restarts." "Every removal outlasts any restore that leaves one record
of it."

A deputy administrator's key is revoked after the directory's backup, and every node has that on its disk. After a power cut the replicas are restored, and
start 10 s before the others. The revoked key must do no lasting harm meanwhile. In the second scene the replicas are lost just after the command has succeeded.
With `control` the other nodes run throughout, and have 5 s to hear of it."""
import shutil
import signal
import sys
import time

from checks.harness.folders import copy_folder
from checks.harness.launcher import run
from checks.harness.manual_mesh import founded
from checks.harness.operated_mesh import OperatedMesh
from checks.harness.verdict import need, unstaged, until, within

CONTROL, CHOSEN = "control" in sys.argv, set(sys.argv[1:]) - {"control"}
sys.excepthook = lambda *error: unstaged(repr(error[1]))


def play(scene):
    with founded(OperatedMesh) as mesh:
        mesh.join("hill"), mesh.deposit("hill", 1)
        others, thief = [name for name in mesh.running if name not in mesh.replicas], mesh.folder / "thief"
        mesh.admin("certify", "admin", "deputy", "--out", thief / "admin")
        (thief / "admin.toml").write_text((mesh.admin_folder / "admin.toml").read_text().replace(str(mesh.admin_folder), str(thief)))
        as_deputy = lambda *words: run("admin", *words, "--mesh", thief)
        need(f"the deputy's key works: {(done := as_deputy('add-researcher', 'bo')).stderr}", done.returncode == 0)
        mesh.back_up()
        revoking = mesh.run("admin", "revoke-certificate", "deputy")
        if scene == "others_start_later" or CONTROL:
            time.sleep(5)
            need("the key is shut out", as_deputy("researchers").returncode)
        elif revoking.returncode:
            return None
        stopped = others if scene == "others_start_later" and not CONTROL else []
        mesh.stop(*mesh.replicas, *stopped, how=signal.SIGKILL)
        for replica in mesh.replicas:
            shutil.rmtree(mesh.folder / replica / "data"), copy_folder(mesh.folder / "backup/directory", mesh.folder / replica / "data")
        mesh.start(*mesh.replicas)
        time.sleep(10)
        made, _ = as_deputy("add-researcher", "mallory"), as_deputy("retire", "hill", 1, "--yes")
        mesh.start(*stopped)
        until("the lab is covered", lambda: "hill" in (mesh.search([1])[1].get("covered") or {}))
        time.sleep(11)
        harm = {
            "its token is accepted": made.returncode == 0 and mesh.search([1], token=made.stdout.split()[-1])[0] != 401,
            "it has retired a deposit for good": not within(5, lambda: mesh.search([1])[2].get(1)),
            "the key still works": as_deputy("researchers").returncode == 0,
        }
        return any(harm.values()) and f"11 s after all nodes are back: {harm}"


SCENES, faults = ["others_start_later", "restored_just_after_the_revocation"], {}
for scene in filter(lambda it: it in (CHOSEN or SCENES), SCENES):
    faults[scene] = play(scene)
    print(f"{scene}: {faults[scene] or 'holds'}", flush=True)
sys.exit(any(faults.values()))
