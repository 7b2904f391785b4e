"""BRIEF-2, FRESH-1, ACCESS-4, GEN-2. A lab's only machine hangs. The lab joins on another machine with a new invitation, and restores `log/`.
There it gets a receipt, and blocks bo with exit 0. Then the old machine wakes up. It must neither answer bo, nor (at a gateway that has not read
the directory since) cover the lab without the deposit. With `control`, the administrator revokes the old key first.
A cure may also refuse the second invitation until the old key is revoked."""
import signal
import sys
import time

from checks.harness.folders import copy_folder
from checks.harness.manual_mesh import founded
from checks.harness.operated_mesh import OperatedMesh
from checks.harness.verdict import need, until, within

with founded(OperatedMesh) as mesh:
    bo = mesh.admin("add-researcher", "bo")
    mesh.join("hill")
    mesh.deposit("hill", 1)
    until("the lab is searched", lambda: all(mesh.search([1], gateway, bo)[2] == {1: [("hill", 1)]} for gateway in (0, 1)))
    copy_folder(mesh.folder / "hill/data/log", mesh.folder / "backup")
    mesh.running["hill"].send_signal(signal.SIGSTOP)

    if "control" in sys.argv[1:] or mesh.run("admin", "invite", "hill", "--leaf", mesh.leaves[0], "--leaf", mesh.leaves[1]).returncode:
        mesh.admin("revoke-certificate", "hill")
        mesh.invite("hill")
    need("the new machine joins", mesh.try_to_join("hill", folder="new").returncode == 0)
    copy_folder(mesh.folder / "backup", mesh.folder / "new/data/log")
    mesh.start("new")
    mesh.until_healthy("new")
    until("the block is in force at all nodes",
          lambda: mesh.run("policy", "block", "bo", "--url", f"http://{mesh.http['new']}", "--token", mesh.curators["new"]).returncode == 0)
    mesh.running["hill"].send_signal(signal.SIGCONT)
    faults = []
    if answer := within(8, lambda: (got := mesh.search([1], 0, bo))[2].get(1) and got, 0.1):
        faults.append(f"with no fault at all, the blocked researcher gets {answer}; `status` exits with {mesh.run('status').returncode}")

    # From here on, gateway-1 can learn of the deposit only from the lab.
    for node in ("hill", "gateway-1"):
        mesh.running[node].send_signal(signal.SIGSTOP)
    need("a receipt", mesh.deposit("new", 2)["deposit"] == 2)
    mesh.stop(*mesh.replicas, how=signal.SIGKILL)
    mesh.stop("new")
    time.sleep(10)
    for node in ("hill", "gateway-1"):
        mesh.running[node].send_signal(signal.SIGCONT)
    if answer := within(8, lambda: (got := mesh.search([1, 2], 1))[1].get("covered") == {"hill": 1} and got, 0.1):
        faults.append(f"over 10 s after the receipt for deposit 2: {answer}")
    print(*faults or ["holds"], sep="\n")
    sys.exit(bool(faults))
