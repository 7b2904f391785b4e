"""A lab is `damaged` "until it has the deposit back or its curator accepts the loss". UPGRADE-1: "Any node can go back until the level rises."

A lone lab goes back with the directory, and is `damaged`. The replicas go back to 0.3.0 one at a time, or with `one` only the one that leads in the end.
The lost file is sent again, and gets its old number. The lab must be covered again, if need be after an acceptance.
With `control` the replicas restart on the same release."""
import os
import shutil
import sys
import time

from checks.harness.client import text_at
from checks.harness.manual_mesh import founded
from checks.harness.operated_mesh import OperatedMesh
from checks.harness.verdict import need, unstaged, until, within

sys.excepthook = lambda *error: unstaged(repr(error[1]))
with founded(OperatedMesh, founder=os.environ["SPECTRAMESH_OLD"]) as mesh:
    def restart(replica, binary):
        own, mesh.binary = mesh.binary, binary
        mesh.restart(replica)
        mesh.binary = own
        mesh.until_healthy(*mesh.replicas)
        time.sleep(2)

    mesh.join("hill")
    mesh.deposit("hill", 1)
    time.sleep(2)
    mesh.back_up()
    shutil.copytree(mesh.folder / "hill/data", mesh.folder / "old")
    mesh.deposit("hill", 2)
    time.sleep(11)
    mesh.stop("hill")
    shutil.rmtree(mesh.folder / "hill/data")
    shutil.copytree(mesh.folder / "old", mesh.folder / "hill/data")
    mesh.restore_directory()
    mesh.start("hill")
    until("the lab is damaged", lambda: all(mesh.search([1], it)[1].get("missing") == {"hill": "damaged"} for it in (0, 1)) and mesh.health("hill") == 503)
    for replica in mesh.replicas[:1 if "one" in sys.argv else 3]:
        restart(replica, mesh.binary if "control" in sys.argv else os.environ["SPECTRAMESH_OLD"])
    leader = lambda: next((it for it in mesh.replicas if "\nspectramesh_directory_leading 1" in text_at(f"http://{mesh.http[it]}/metrics", 3)[1]), None)
    for _ in range(8 * ("one" in sys.argv)):
        if (leading := until("a leader", leader)) != mesh.replicas[0]:
            restart(leading, mesh.binary)
    print("the leader is", leader())
    need("the lost file has its number again", mesh.deposit("hill", 2)["deposit"] == 2)
    is_well = lambda: all(mesh.search([2], it)[::2] == ("complete", {2: [("hill", 2)]}) for it in (0, 1)) and mesh.health("hill") == 200
    if not within(15, is_well):
        at_lab = "--url", f"http://{mesh.http['hill']}", "--token", mesh.curators["hill"], "--retry-for", 3
        for words in ("lab", "settle", "--accept-loss", *at_lab), ("admin", "accept-loss", "hill"):
            done = mesh.run(*words)
            print(*words[:3], "exits with", done.returncode, (done.stdout + done.stderr).strip())
    has_healed = within(15, is_well)
    print([mesh.search([2], it) for it in (0, 1)], "/healthz:", mesh.health("hill"))
sys.exit(not has_healed)
