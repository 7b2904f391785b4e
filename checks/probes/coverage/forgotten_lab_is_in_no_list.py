"""An answer "is never silently incomplete". contract: "`missing` maps every other member lab to a reason. `status` is `complete` only when
none is missing".

A lab joins after the directory's backup, gets a receipt, and is down during the restore. A gateway that has covered it restarts on its own disk.
Its answers must not be `complete` without the lab, and must be so again once the lab is back. With `control` the directory only restarts."""
import sys
import time

from checks.harness.manual_mesh import founded
from checks.harness.operated_mesh import OperatedMesh
from checks.harness.verdict import unstaged, until, within

sys.excepthook = lambda *error: unstaged(repr(error[1]))
with founded(OperatedMesh) as mesh:
    mesh.join("dale"), mesh.deposit("dale", 1)
    mesh.back_up()
    mesh.join("hill"), mesh.deposit("hill", 2)
    until("both gateways find it", lambda: all(mesh.search([2], gateway)[2].get(2) for gateway in (0, 1)))
    time.sleep(3)
    mesh.stop("hill")
    if "control" in sys.argv:
        mesh.stop(*mesh.replicas), mesh.start(*mesh.replicas), mesh.until_healthy(*mesh.replicas)
    else:
        mesh.restore_directory()
    mesh.restart("gateway-0")
    until("the other lab is covered", lambda: "dale" in (mesh.search([1])[1].get("covered") or {}))
    answers = [mesh.search([2]) for _ in range(12) if not time.sleep(1)]
    print("the gateway that restarted:", answers[-1], "\nthe one that did not:", mesh.search([2], 1), "\n`status` exits with", mesh.run("status").returncode)
    silent = [answer for answer in answers if answer[0] == "complete"]
    print(f"{len(silent)} of {len(answers)} answers are complete without the lab")
    mesh.start("hill")
    is_back = within(40, lambda: (answer := mesh.search([2]))[0] == "complete" and answer[2][2])
    print("complete again with the lab back:", bool(is_back))
sys.exit(bool(silent) or not is_back)
