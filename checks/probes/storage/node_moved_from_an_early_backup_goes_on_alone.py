"""TO2. "A receipt means that the deposit is synced to the lab's disk (to two, if the lab has several nodes)" (deposits.md; SAVE-1, GEN-3).

A lab begins with one node, whose folder is backed up as the guide says, and later gains a second. The first machine is lost. It comes back by the
guide's steps: the folder from that backup, `invite --replace` and `join`. Its `node.toml` has no `peers`. If `join` lets it in, no deposit may get a
receipt with one copy. The new machine's disk then fails, and the deposit must still be there.

With `control`, the backup is made after the second node was added."""
import re
import shutil
import sys
import time

from checks.harness.folders import copy_folder
from checks.harness.manual_mesh import founded
from checks.harness.operated_mesh import OperatedMesh
from checks.harness.verdict import need, until, within

with founded(OperatedMesh) as mesh:
    first, second, home, backup = mesh.at(7600), mesh.at(7601), mesh.folder / "hill", mesh.folder / "backup"
    mesh.join("hill")
    mesh.deposit("hill", 1)
    if "control" not in sys.argv:
        copy_folder(home, backup)

    mesh.join("hill", "hill-2", "--peer-listen", second, "--peer", first)
    with_peer = re.sub(r"peers = \[\]", f'peer_listen = "{first}"\npeers = ["{second}"]', (home / "node.toml").read_text())
    (home / "node.toml").write_text(with_peer)
    mesh.restart("hill")
    mesh.deposit("hill-2", 2)
    until("the lab of two is well", lambda: mesh.run("status").returncode == 0)
    if "control" in sys.argv:
        copy_folder(home, backup)

    mesh.stop("hill", how=9)
    shutil.move(home, mesh.folder / "lost")
    copy_folder(backup, home)
    shutil.copytree(mesh.folder / "hill-2/data/log", home / "data/log", dirs_exist_ok=True)
    mesh.admin("invite", "hill", "--node", "hill", "--replace")
    print("the invitation says:", re.findall(r"peers = \d+", (mesh.folder / "hill.invitation").read_text()))
    joined = mesh.try_to_join("hill")
    print("join exits with", joined.returncode, joined.stdout.strip(), joined.stderr.strip())
    if joined.returncode == 1:
        need("only the early backup is refused", "control" not in sys.argv)
        sys.exit(0)
    mesh.start("hill")
    receipt = within(20, lambda: (reply := mesh.try_to_deposit("hill", 3))[0] in (200, 201) and reply[1])
    print("the receipt:", receipt)
    if not receipt:
        need("the control gets a receipt", "control" not in sys.argv)
        sys.exit(0)
    time.sleep(10)
    print("/healthz:", mesh.health("hill"), "\n", mesh.run("status", "--lab", "hill").stdout, mesh.run("lab", "doctor", "--config", home / "node.toml").stdout)

    mesh.stop("hill", how=9)
    shutil.rmtree(home / "data")
    (home / "node.toml").write_text(with_peer)
    mesh.start("hill")
    is_found = within(30, lambda: mesh.search([3])[2].get(3))
    listed = mesh.at_lab("hill-2", "/v1/deposits")[1] or {}
    print("after the disk's loss:", mesh.search([3]), "\nto restore:", [it["deposit"] for it in listed.get("deposits", []) if "restore" in it])
    sys.exit(not is_found)
